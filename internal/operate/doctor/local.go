package doctor

// unrefreshedSQL lists the materialized views whose refresh after a promotion failed, and that nobody has refreshed since.
const unrefreshedSQL = `
SELECT ARRAY(SELECT format('%s (%s)', v.relid, error) FROM tidemark.unrefreshed_views u JOIN tidemark.locally_filled v ON v.relid = u.relid
             WHERE error IS NOT NULL AND NOT populated ORDER BY 1)`

// noteWhatStaysLocal names all that this server has and that a handoff would not carry over, as PostgreSQL's own standby might.
func (c serverCheck) noteWhatStaysLocal() {
	for _, kind := range []struct {
		names     []string
		fact, fix string
	}{
		{c.Unlogged, "the rows of unlogged tables stay local, so these are empty after a handoff, as after a crash",
			"None is needed. To keep the rows: ALTER TABLE ... SET LOGGED."},
		{c.Views, "the contents of materialized views stay local, so these cannot be read after a handoff until the agent has refreshed them",
			"None is needed. The refresh begins once the node takes writes, and takes as long as it does now."},
		{c.Transactions, "32-bit transaction ids stay local, so after a handoff new ones may be lower than those in these columns",
			"If anything goes by their order, store pg_current_xact_id() as xid8 instead. That never goes back."},
		{c.Excluded, "excluded schemas stay local", "Create on the twin whatever of them it needs."},
		{c.Tablespaces, "tablespaces stay local, so the twin stores a table in its default one unless it has one of the same name",
			"If the placement matters, create them on the twin, with tidemark.internal on."},
		{c.Publications, "the slots of publications stay local", "A new primary makes the publications. List the slots under \"slots\" in the configuration, or use \"tidemark feed\"."},
		{c.Subscriptions, "subscriptions stay local", "After a handoff, create them on the new primary."},
	} {
		if len(kind.names) > 0 {
			c.report.add(Tables, Note, string(c.server.Name), kind.fact+": "+some(kind.names, 3), kind.fix)
		}
	}
}
