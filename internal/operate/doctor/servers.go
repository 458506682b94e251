package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// maxSkew is where a wrong clock starts to show in the age of sync points. One that is far off is ignored.
const maxSkew = 250 * time.Millisecond

// serverCheck judges one server.
type serverCheck struct {
	*serverFacts
	report *Report
	cfg    *config.Config
	server config.Server
}

func (c serverCheck) fail(area Area, fact, fix string) {
	c.report.add(area, Failure, string(c.server.Name), fact, fix)
}

func (c serverCheck) warn(area Area, fact, fix string) {
	c.report.add(area, Warning, string(c.server.Name), fact, fix)
}

func (r *Report) checkServers(cfg *config.Config, all *facts) {
	var reached []serverCheck
	for _, cluster := range cfg.Clusters {
		for _, server := range cluster.Servers() {
			switch c := (serverCheck{all.servers[server.Name], r, cfg, server}); {
			case database.ServerError(c.err).Code == "55P03": // the survey's lock timeout
				c.fail(Extension, "a session holds a lock on one of Tidemark's tables or on a catalog", `"tidemark status" or pg_locks names it. End its transaction.`)
			case problem.Has(c.err, problem.WrongFormat):
				c.failFormat(problem.From(c.err))
			case c.err != nil:
				c.fail(Privileges, "could not connect: "+cmp.Or(database.ServerError(c.err).Message, status.Reason(c.err)),
					"Start the server, and check its conninfo, its pg_hba.conf and the password file.")
			case !c.Superuser:
				c.fail(Privileges, fmt.Sprintf("role %q is not a superuser", c.User), fmt.Sprintf("ALTER ROLE %s SUPERUSER;", c.User))
			default:
				reached = append(reached, c)
			}
		}
	}
	if len(reached) == 0 {
		r.Unchecked = append(r.Unchecked, Extension, Settings, Tables, Clocks, Disks)
	}
	r.checkNames(cfg, reached)
	for _, c := range reached {
		c.checkExtension()
		c.checkSettings()
		c.checkEnrolment(all)
		c.checkSafeguards()
		c.checkReplicas()
		c.checkClock(reached)
		c.checkDisks(all)
		if c.Replica {
			continue
		}
		c.checkPatroni()
		c.checkTables()
		c.noteWhatStaysLocal()
		c.checkGaps()
		for _, twin := range reached {
			if twin.server.Node == c.server.Node && twin.server.Cluster != c.server.Cluster && !twin.Replica {
				c.checkAsStandbyOf(twin, all)
			}
		}
	}
}

// unenrolled is true only if that is known. A server of another format, or that is another node, holds data all the same.
func (c serverCheck) unenrolled() bool { return problem.Has(c.identity, database.NotEnrolled) }

func (c serverCheck) number(setting string) int {
	n, _ := strconv.Atoi(c.Settings[setting])
	return n
}

// list splits a setting that holds names.
func (c serverCheck) list(setting string) []string {
	return strings.FieldsFunc(c.Settings[setting], func(r rune) bool { return r == ',' || r == ' ' || r == '"' })
}

func set(setting, value, then string) string {
	return fmt.Sprintf("ALTER SYSTEM SET %s = %s; then %s.", setting, value, then)
}

// extend is the fix that adds Tidemark to a list. Each name is quoted by itself, or ALTER SYSTEM would make them one.
func (c serverCheck) extend(setting, then string) string {
	return set(setting, "'"+strings.Join(append(c.list(setting), "tidemark"), "', '")+"'", then)
}

func (c serverCheck) failFormat(other *problem.Error) {
	c.fail(Extension, other.Error()+". "+other.Detail, other.Hint)
}

func (c serverCheck) checkExtension() {
	switch major := c.Version / 10000; {
	case major < 15:
		c.fail(Extension, fmt.Sprintf("PostgreSQL %d is too old", major), "Upgrade to PostgreSQL 15.")
	case major > 15:
		c.warn(Extension, fmt.Sprintf("Tidemark has not been fully tested on PostgreSQL %d", major), `Read docs/limits.md, and run "make test" with PG_CONFIG set to this version first.`)
	}
	if _, loaded := c.Settings["tidemark.database"]; !c.Available && !loaded {
		c.fail(Extension, "the extension's files are not installed", `Install the package postgresql-15-tidemark, or run "make -C extension install".`)
	}
	if !slices.Contains(c.Installable, "amcheck") {
		c.warn(Extension, "amcheck is not installed, so scans cannot notice a damaged index", "Install PostgreSQL's contrib package. The extension need not be created.")
	}
	if c.unloadable != "" {
		c.fail(Extension, "the library cannot be loaded, so the server would not start with it: "+c.unloadable,
			"Keep it out of shared_preload_libraries. Upgrade PostgreSQL to the minor release that it was built for, or build it on this machine.")
	} else if _, loaded := c.Settings["tidemark.database"]; !loaded {
		c.fail(Extension, "the library is not loaded", c.extend("shared_preload_libraries", "restart"))
	}
	if other := problem.From(c.formats.Check(c.server)); other != nil {
		c.failFormat(other)
	} else if len(c.missing) > 0 {
		c.fail(Extension, "the extension is from another build: it lacks "+strings.Join(c.missing, ", "),
			"Run the programs of the build that created it. See docs/runbooks/upgrade.md.")
	}
	if served := c.Settings["tidemark.database"]; served != c.Database && (served != "" || c.Database != "postgres") {
		c.fail(Extension, fmt.Sprintf("tidemark.database is not %q, the database in the conninfo", c.Database),
			fmt.Sprintf("Add tidemark.database = '%s' to postgresql.conf; then restart.", c.Database))
	}
	if _, limited := c.Settings["output_plugin_libraries"]; limited && !slices.Contains(c.list("output_plugin_libraries"), "tidemark") {
		c.fail(Extension, "the output plugin is not allowed", c.extend("output_plugin_libraries", "reload"))
	}
	if p := problem.From(c.identity); p != nil && p.Code != database.NotEnrolled && c.formats.Check(c.server) == nil {
		c.fail(Extension, p.Detail, p.Hint)
	}
	if c.writeStall != "" {
		c.fail(Extension, "the server refuses writes, because "+c.writeStall, "Mend that, with tidemark.internal on. Writes then resume by themselves.")
	} else if strings.HasSuffix(c.markStall, "IPC/SyncRep") {
		c.fail(Extension, "commits are waiting for a synchronous replica", "Start or resume a replica of this node, or make a new one.")
	} else if c.markStall != "" {
		c.warn(Extension, "sync points are held back, because "+c.markStall, "Look at that process. A worker of Tidemark's that is ended starts again.")
	}
	c.checkScope()
}

// checkScope catches an edit of the file that has had no effect. Its author would take a schema for replicated that is not.
func (c serverCheck) checkScope() {
	if c.scope == nil {
		return
	}
	const fix = "Put that back in the file. It is fixed when a server is enrolled."
	if is := slices.Sorted(slices.Values(c.scope.Excluded)); !slices.Equal(is, slices.Sorted(slices.Values(c.cfg.ExcludeSchemas))) {
		c.fail(Extension, fmt.Sprintf("the server goes by exclude_schemas: [%s], and not by the file", strings.Join(is, ", ")),
			fix+" To start replicating an excluded table, copy its rows into a new one in a replicated schema.")
	}
	if c.scope.Shards != c.cfg.Shards {
		c.fail(Extension, fmt.Sprintf("the server goes by shards: %q, and not by the file", c.scope.Shards), fix)
	}
}

func (c serverCheck) checkSettings() {
	if len(c.Asynchronous) > 0 {
		c.warn(Settings, "an enrolled primary's commits wait for the disk and any replica, although synchronous_commit is set lower for "+some(c.Asynchronous, 3),
			"Have the programs that rely on it commit in larger batches.")
	}
	if have := c.Settings["wal_level"]; have != "logical" {
		c.fail(Settings, fmt.Sprintf("wal_level is %s, so changes cannot be decoded", have), set("wal_level", "logical", "restart"))
	}
	if need, reserved := database.AgentConnections(c.cfg.Agent), c.number("superuser_reserved_connections"); reserved < need {
		c.fail(Settings, fmt.Sprintf("superuser_reserved_connections is below %d: a pool that fills max_connections would keep the agent out", need),
			database.ReserveFix(c.cfg.Agent, c.number("max_connections"), reserved))
	}
	for _, need := range []struct {
		setting       string
		least, advise int
		why           string
	}{
		{"max_prepared_transactions", 1, c.number("max_connections"), "commits across nodes and schema changes are prepared first"},
		{"max_replication_slots", c.OtherSlots + 2, c.OtherSlots + 4, "the stream needs a slot, and a deep verification another"},
		{"max_wal_senders", c.OtherSlots + 3, c.OtherSlots + 6, "Tidemark needs three senders"},
		{"max_worker_processes", 3, 8, "the extension runs two workers, or three from PostgreSQL 18 on"},
	} {
		if c.number(need.setting) < need.least {
			c.fail(Settings, fmt.Sprintf("%s is below %d: %s", need.setting, need.least, need.why),
				set(need.setting, strconv.Itoa(max(need.least, need.advise)), "restart"))
		}
	}
	// The first copy locks every table and its indexes in one transaction.
	if locks := c.number("max_locks_per_transaction") * (c.number("max_connections") + c.number("max_prepared_transactions")); 2*c.Tables > locks {
		c.warn(Settings, "the lock table may be too small to copy this many tables",
			set("max_locks_per_transaction", strconv.Itoa(4*c.Tables/max(1, c.number("max_connections"))), "restart"))
	}
}

func (c serverCheck) checkReplicas() {
	standbys := c.Settings["synchronous_standby_names"]
	if strings.Contains(standbys, "*") {
		c.warn(Settings, "synchronous_standby_names has *, so a server that is no part of the node can count as the synchronous replica", "Name each replica in it; then reload.")
	}
	c.noteFreezes()
	if len(c.cfg.Cluster(c.server.Cluster).Node(c.server.Node).Servers) == 1 {
		return
	}
	if c.Settings["hot_standby_feedback"] != "on" {
		c.fail(Settings, "hot_standby_feedback is off, so the slot would not survive a leader move", set("hot_standby_feedback", "on", "reload"))
	}
	c.noteOverlap()
}

// noteFreezes names a server whose readers cannot time their permits themselves.
func (c serverCheck) noteFreezes() {
	if why, known := c.Settings["tidemark.no_hidden_freeze"]; known && why == "" {
		c.report.add(Settings, Note, string(c.server.Name), "plain reads may each wait for a nearby machine, because this one might be frozen with its clocks unnoticed",
			`On KVM or VMware, load the module ptp_kvm or ptp_vmw; then restart. Or, if its clocks always run on: `+set("tidemark.clock_freezes", "never", "restart"))
	}
}

// noteOverlap says whether commits wait for this server, while it is a replica, and for the partner at once or in turn.
func (c serverCheck) noteOverlap() {
	const inTurn = "while this server is a replica, each commit waits for it and then for the partner, which takes about twice as long, because "
	note := func(area Area, fact, fix string) { c.report.add(area, Note, string(c.server.Name), fact, fix) }
	switch why, known := c.Settings["tidemark.no_hidden_revert"]; {
	case !known:
	case why == "":
		note(Settings, inTurn+"its machine might be taken back with its memory unnoticed",
			"If no snapshot of its memory will ever be restored: "+set("tidemark.memory_snapshots", "never", "restart"))
	case strings.Contains(c.Settings["primary_conninfo"], "options="):
		note(Settings, inTurn+"its primary_conninfo has options", "Take those out, or give them to its role; then reload.")
	default:
		note(Failover, "while this server is a replica, commits wait for it and for the partner at once, because "+why,
			`If its leader is lost for good and it restarts before it is promoted, it may need "tidemark unfence".`)
	}
}

// checkPatroni looks for the role with which Patroni rewinds. It is one that was granted what pg_rewind needs, or failing
// that a superuser. Patroni connects with it only to a server that says that it takes writes.
func (c serverCheck) checkPatroni() {
	if !c.Patroni {
		return
	}
	const fact = "Patroni cannot rewind an old leader from a fenced server, because "
	dedicated := slices.DeleteFunc(slices.Clone(c.Rewinders), func(r rewinder) bool { return r.Superuser })
	quiet := slices.ContainsFunc(c.Rewinders, func(r rewinder) bool { return !r.Announces })
	for _, role := range dedicated {
		report := c.fail
		if quiet {
			report = c.warn // this one may be for something else
		}
		if role.Announces {
			report(Privileges, fact+"role "+role.Name+" is told that it is read-only",
				"If that is Patroni's rewind user, on the primary: ALTER ROLE "+role.Name+" SET tidemark.announce_fence = off;")
		}
	}
	if len(dedicated) == 0 && !quiet {
		c.fail(Privileges, fact+"every role that may rewind is told that it is read-only",
			"Give Patroni a rewind user of its own. Then, on the primary: ALTER ROLE ... SET tidemark.announce_fence = off;")
	}
}

func (c serverCheck) checkTables() {
	for _, kind := range []struct {
		names     []string
		fact, fix string
	}{
		{c.Keyless, "each update or delete scans a table that has no unique index", "Add a primary key, unless they are only inserted into."},
		{c.Unreadable, "a column of a type that cannot be read back from text must hold only nulls", "Change its type to text."},
		{c.Unrefreshed, "materialized views could not be refreshed after the last handoff", "Mend the cause, and run REFRESH MATERIALIZED VIEW."},
		{c.Databases, "other databases are not replicated", "Move what must survive the loss of a region into the replicated one."},
	} {
		if len(kind.names) > 0 {
			c.warn(Tables, kind.fact+": "+some(kind.names, 3), kind.fix)
		}
	}
	for _, obstacle := range c.obstacles {
		c.fail(Tables, obstacle.Fact, obstacle.Fix)
	}
	if len(c.Prepared) > 0 {
		c.fail(Tables, "transactions that were prepared outside Tidemark's protocol block the slot: "+some(c.Prepared, 3),
			"End each with COMMIT PREPARED or ROLLBACK PREPARED.")
	}
}

// checkAsStandbyOf judges a server as the receiver of its twin's data. Either may come to be that.
func (c serverCheck) checkAsStandbyOf(twin serverCheck, all *facts) {
	if !c.Locale.Equals(twin.Locale) && c.server.Cluster == c.cfg.Clusters[1].Name {
		c.fail(Tables, fmt.Sprintf("the database has %s, but its twin's has %s", c.Locale, twin.Locale),
			"Create the standby's database with the primary's encoding and locale.")
	}
	if own, other := c.Version/10000, twin.Version/10000; own != other && c.server.Cluster == c.cfg.Clusters[1].Name {
		c.fail(Extension, fmt.Sprintf("the server runs PostgreSQL %d, but its twin runs %d", own, other), "Give both the same major version.")
	}
	if missing := slices.DeleteFunc(slices.Clone(twin.Extensions), func(e string) bool { return slices.Contains(c.Installable, e) }); len(missing) > 0 {
		c.fail(Extension, "the twin uses extensions that are not installed here: "+some(missing, 5), "Install their packages.")
	}
	if !c.unenrolled() || twin.Tables == 0 {
		return
	}
	if c.Tables > 0 && c.server.Cluster == c.cfg.Clusters[1].Name {
		c.fail(Tables, "both twins hold tables, but the standby must start empty", "Give the standby an empty database.")
	}
	if disk, known := c.dataDisk(all); c.Tables == 0 && known && disk.GetFreeBytes() < uint64(twin.Bytes+twin.Bytes/5) {
		c.fail(Disks, fmt.Sprintf("%s are free, but the twin's database takes %s", size(disk.GetFreeBytes()), size(uint64(twin.Bytes))),
			"Give it room for the copy and a fifth more, for history.")
	}
}

// checkClock compares with the median, because the operator's own clock may be the wrong one. That clock has a vote,
// which settles it between two servers.
func (c serverCheck) checkClock(all []serverCheck) {
	sorted := slices.SortedFunc(slices.Values(append(slices.Clone(all), serverCheck{serverFacts: &serverFacts{}})), func(a, b serverCheck) int { return int(a.skew - b.skew) })
	median := sorted[len(sorted)/2]
	if off := (c.skew - median.skew).Abs(); off-c.doubt-median.doubt > maxSkew {
		c.warn(Clocks, fmt.Sprintf("the clock is %v from the fleet's, so now() is wrong there", off.Round(10*time.Millisecond)),
			"Run chrony or another NTP client.")
	}
}
