package headroom

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A trial can join what several roles have written: one's default, another's trigger, a third's domain, and the functions and types that
// these name. A table's owner answers for the functions and types that it has chosen itself, as it does for those in its indexes. So the trial
// runs as that owner, unless it is a superuser, or the value comes with code from a role that lacks its rights.
//
// Otherwise it runs as an author whose rights all the others have in any case. If there
// is none, it runs with no rights but PUBLIC's. Should it then lack one, it fails, and a failover asks for consent.

// nobody is the role pg_checkpoint, which every server has. It owns nothing, and the gate refuses the one command that it may run.
const nobody = 4544

// runnersSQL takes the trials' numbers with their authors, with whether each has had a say in the value, and with
// the names that they use. It gives the role for each trial that has one.
// A name counts for every function and type that has it, and an operator for all those of its schema.
const runnersSQL = `
	WITH authors AS (
		SELECT * FROM unnest($1::int[], $2::oid[], $6::boolean[]) WITH ORDINALITY a (trial, role, upstream, rank)
		UNION ALL
		SELECT trial, owner, false, NULL FROM unnest($3::int[], $4::text[], $5::text[]) used (trial, schema, name)
		JOIN pg_namespace n ON nspname = schema::name, LATERAL (
			SELECT proowner FROM pg_proc WHERE proname = name::name AND pronamespace = n.oid
			UNION SELECT typowner FROM pg_type WHERE typname = name::name AND typnamespace = n.oid
			UNION SELECT oprowner FROM pg_operator WHERE name = '' AND oprnamespace = n.oid) o (owner)
	)
	SELECT trial, role
	FROM (SELECT trial, array_agg(role ORDER BY rank, role), array_agg(role) FILTER (WHERE upstream) FROM authors GROUP BY trial) t (trial, roles, upstream), LATERAL (
		SELECT role FROM unnest(roles) WITH ORDINALITY r (role, rank)
		WHERE NOT EXISTS (
			SELECT FROM unnest(CASE WHEN rank = 1 AND NOT (SELECT rolsuper FROM pg_roles WHERE oid = role) THEN upstream ELSE roles END) other
			WHERE NOT pg_has_role(other, role, 'USAGE'))
		ORDER BY rank LIMIT 1) runner`

// chooseRunners gives each trial the role as which it runs.
func chooseRunners(ctx context.Context, q database.Querier, all []*uses) error {
	var trials []*trial
	var authored, named []int
	var authors []uint32
	var upstream []bool
	var schemas, names []string
	for _, u := range all {
		for i := range u.trials {
			t := &u.trials[i]
			used := qualifiedNames(t.queries)
			if len(t.authors) == 1 && len(used) == 0 {
				t.runner = t.authors[0]
				continue
			}
			t.runner = nobody
			for _, author := range t.authors {
				authored, authors = append(authored, len(trials)), append(authors, author)
				upstream = append(upstream, slices.Contains(t.upstream, author))
			}
			for name := range used {
				named, schemas, names = append(named, len(trials)), append(schemas, name[0]), append(names, name[1])
			}
			trials = append(trials, t)
		}
	}
	if len(trials) == 0 {
		return nil
	}
	var number int
	var role uint32
	rows, _ := q.Query(ctx, runnersSQL, authored, authors, named, schemas, names, upstream)
	_, err := pgx.ForEachRow(rows, []any{&number, &role}, func() error {
		trials[number].runner = role
		return nil
	})
	return err
}

// qualifiedNames gives each schema and name that some queries use, with no name for an operator. Our search path has only PostgreSQL's own
// objects, so a query can name no other without its schema.
func qualifiedNames(queries []string) map[[2]string]bool {
	used := map[[2]string]bool{}
	for _, query := range queries {
		t := tokenize(query)
		for i := 1; i+1 < len(t); i++ {
			if t[i] == "." && t.is(i-3, "OPERATOR") {
				used[[2]string{unquote(t[i-1]), ""}] = true
			}
			if t[i] == "." {
				used[[2]string{unquote(t[i-1]), unquote(t[i+1])}] = true
			}
		}
	}
	return used
}

// joined gives some roles and then others, each of them once.
func joined(roles []uint32, others ...uint32) []uint32 {
	roles = slices.Clone(roles)
	for _, role := range others {
		if !slices.Contains(roles, role) {
			roles = append(roles, role)
		}
	}
	return roles
}

// authorsAt gives the authors of an expression that the column's table or type makes of the place's value.
func (p *place) authorsAt(col *column) []uint32 {
	return joined(joined([]uint32{col.Owner}, col.Type.Owners...), p.authors...)
}
