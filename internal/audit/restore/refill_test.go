package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// asSuperuser writes to the primary of a node, as one who may change roles.
func (s *site) asSuperuser(node int, sql ...string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders(s.primary)[node].AdminConninfo, sql...))
}

func TestARestoreAndARefillEraseNoPassword(t *testing.T) {
	s := startSite(t, rig.Options{})
	pgtest.Must(t, s.load.Abort())
	s.archived() // the roles below are not in the base snapshot
	const secrets = `
		SELECT string_agg(rolname || ' ' || coalesce(rolpassword, 'none'), ', ' ORDER BY rolname) || coalesce(
		       (SELECT string_agg(o, ' ' ORDER BY o) FROM pg_user_mapping, unnest(umoptions) o), '')
		FROM pg_authid WHERE rolname IN ('ledger', 'app')`
	for node := range 2 {
		s.asSuperuser(node, `CREATE ROLE ledger LOGIN PASSWORD 'first'`, `ALTER ROLE app PASSWORD 'rotated'`, `SET ROLE ledger`, `ALTER ROLE ledger PASSWORD 'second'`)
	}
	s.asSuperuser(0, `ALTER ROLE postgres PASSWORD 'rotated'`, `CREATE FOREIGN DATA WRAPPER nowhere`, `CREATE SERVER far FOREIGN DATA WRAPPER nowhere`,
		`CREATE USER MAPPING FOR ledger SERVER far OPTIONS (user 'me', password 'hush')`, `CREATE TABLE public.doomed ()`)
	want := []string{ask[string](s, s.Leaders("east")[0], secrets), ask[string](s, s.Leaders("east")[1], secrets)}
	const superuser = `SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = 'postgres'`
	wantSuperuser := ask[string](s, s.Leaders("east")[0], superuser)
	point := s.archived()

	into := s.into()
	pgtest.Must(t, trial.Exec(t.Context(), s.target().AdminConninfo, `ALTER ROLE postgres PASSWORD 'the auditor''s'`))
	auditors := ask[string](s, s.target(), superuser)
	s.run(nil, "restore --point", point.Number, into)
	if got := ask[string](s, s.target(), superuser); got != auditors {
		t.Errorf("the restore changed the target's superuser's password to %s", got)
	}

	t.Log("n0 is refilled because its schema has changed since the point, and n1 because it has lost its disk")
	s.asSuperuser(0, `DROP TABLE public.doomed`)
	s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n1"))
	s.run(nil, "failover --yes --to west --accept-loss --point", point.Number, "--deadline", trial.Patience)
	s.primary = "west"
	if got := ask[string](s, s.Leaders("west")[0], secrets); got != want[0] {
		t.Errorf("the refilled node has\n%s, not\n%s", got, want[0])
	}
	if got := ask[string](s, s.Leaders("west")[0], superuser); got != wantSuperuser {
		t.Errorf("the refilled node's superuser has the password %s", got)
	}
	pgtest.Must(t, s.Mend(t.Context()))
	s.run(nil, "rejoin --yes --discard-unreported")
	for node, server := range s.Leaders("east") {
		if got := ask[string](s, server, secrets); got != want[node] {
			t.Errorf("after the rejoin %s has\n%s, not\n%s", server.Name, got, want[node])
		}
	}
}
