package restore_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestWhatWasDroppedAfterThePointReturnsWithItsSecrets(t *testing.T) {
	s := startSite(t, rig.Options{})
	pgtest.Must(t, s.load.Abort())
	s.asSuperuser(0, `CREATE ROLE pay LOGIN PASSWORD 'first'`, `CREATE ROLE fees LOGIN PASSWORD 'second'`, `CREATE ROLE cards LOGIN PASSWORD 'third'`,
		`CREATE FOREIGN DATA WRAPPER nowhere`, `CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'fourth')`,
		`CREATE USER MAPPING FOR pay SERVER far OPTIONS (password 'fifth')`,
		`CREATE FOREIGN DATA WRAPPER lasting`, `CREATE SERVER bank FOREIGN DATA WRAPPER lasting OPTIONS (token 'of the bank')`,
		`CREATE SERVER mint FOREIGN DATA WRAPPER lasting OPTIONS (token 'of the mint')`, `CREATE SERVER post FOREIGN DATA WRAPPER lasting`,
		`CREATE ROLE clerk`, `CREATE USER MAPPING FOR clerk SERVER post OPTIONS (password 'of the clerk')`)
	s.asSuperuser(1, `CREATE ROLE ledger LOGIN PASSWORD 'sixth'`)
	const secrets = `
		SELECT string_agg(rolname || ' ' || coalesce(rolpassword, 'none'), ', ' ORDER BY rolname) ||
		       (SELECT string_agg(concat(' ', object, options), '' ORDER BY object) FROM tidemark.present_options())
		FROM pg_authid WHERE rolname IN ('pay', 'fees', 'cards')`
	want := ask[string](s, s.Leaders("east")[0], secrets)
	s.archived()
	point := s.archived()
	s.asSuperuser(0, `DROP FOREIGN DATA WRAPPER nowhere CASCADE`, `ALTER ROLE fees RENAME TO oops`, `DROP ROLE pay, oops, cards`,
		`CREATE ROLE cards LOGIN PASSWORD 'another'`, `CREATE FOREIGN DATA WRAPPER nowhere`,
		`CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'a later one')`, `DROP SERVER far`,
		`CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'the last one')`,
		`ALTER ROLE clerk RENAME TO teller`, `ALTER SERVER bank RENAME TO aside`, `ALTER SERVER mint RENAME TO bank`)
	s.archived()

	pgtest.Must(t, s.Kill(t.Context(), "east"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n1"))
	// Both nodes are refilled, and only n1 has lost its secrets.
	_, plan := s.try(nil, "failover --dry-run --to west --point", point.Number, "--deadline", trial.Patience)
	if !strings.Contains(plan, "\nn1 may open without the passwords") {
		t.Errorf("the plan does not say that n1, and no other node, will lack its passwords:\n%s", plan)
	}
	code, said := s.try(nil, "failover --yes --to west --accept-loss --point", point.Number, "--deadline", trial.Patience)
	if code != 0 {
		t.Fatalf("the failover ended with %d:\n%s", code, said)
	}
	if got := ask[string](s, s.Leaders("west")[0], secrets); got != want {
		t.Errorf("the refilled node has\n%s, not\n%s", got, want)
	}
	if !strings.Contains(said, "ledger") {
		t.Errorf("the failover does not name the role whose password went with n1's disk:\n%s", said)
	}
}
