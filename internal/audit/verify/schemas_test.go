package verify_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// expectObjects verifies deeply, and fails unless exactly these objects differ.
func (s site) expectObjects(want ...string) {
	s.Helper()
	var report verify.Report
	s.run(&report, "verify", "--deep")
	var got []string
	for _, m := range report.Mismatches {
		got = append(got, fmt.Sprintf("%s: %s%s", m.In, m.Object, m.Table))
	}
	slices.Sort(got)
	if !slices.Equal(got, want) || len(report.Uncompared) > 0 {
		s.Fatalf("verify should find %q, and found %q: %+v", want, got, report)
	}
}

func TestVerifyComparesSchemasAndRoles(t *testing.T) {
	t.Parallel()
	reprinted, err := os.ReadFile("../../initcopy/testdata/reprinted.sql")
	pgtest.Must(t, err)
	s := site{T: t, Lab: labtest.Start(t, rig.Options{Nodes: 1, Tune: withoutScans, Populate: func(ctx context.Context, lab *rig.Lab) error {
		return trial.Exec(ctx, lab.Leaders("east")[0].AdminConninfo, string(reprinted), `
			CREATE EXTENSION earthdistance SCHEMA public CASCADE;
			CREATE ROLE readers; CREATE ROLE clerk LOGIN PASSWORD 'hush' IN ROLE readers; CREATE ROLE hoarder LOGIN;
			CREATE TABLE accounts (id int PRIMARY KEY, cents int DEFAULT 0); CREATE INDEX by_cents ON accounts (cents);
			CREATE TABLE keyed (id int REFERENCES accounts);
			GRANT SELECT ON accounts TO readers; GRANT UPDATE ON accounts TO clerk;
			CREATE MATERIALIZED VIEW totals AS SELECT sum(cents) FROM accounts`)
	}})}
	admin := func(sql string) { pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("east")[0].AdminConninfo, sql)) }

	// None of this is damage.
	s.tamper(`CREATE ROLE monitor LOGIN; INSERT INTO tidemark.local_roles VALUES ('monitor'); GRANT SELECT ON accounts TO monitor;
		GRANT CONNECT ON DATABASE template1 TO hoarder`)
	admin(`DROP ROLE hoarder`)
	admin(`CLUSTER accounts USING by_cents`)
	admin(`CREATE PUBLICATION changes FOR TABLE accounts; CREATE TEMP TABLE passing ()`)
	s.fresh()
	s.expectObjects()

	// Nor is a migration that the standby has yet to replay.
	ctx, stop := context.WithCancel(t.Context())
	var migrating sync.WaitGroup
	migrating.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			err := trial.Exec(ctx, s.Leaders("east")[0].Conninfo, fmt.Sprintf(`CREATE OR REPLACE FUNCTION moving() RETURNS int RETURN %d`, n))
			if err != nil && ctx.Err() == nil {
				t.Error(err)
				return
			}
		}
	})
	var report verify.Report
	s.run(&report, "verify", "--deep")
	stop()
	migrating.Wait()
	// It may be unable to compare them, and must not say that all is well then.
	if len(report.Mismatches) > 0 || report.OK != (len(report.Uncompared) == 0) {
		t.Fatalf("amid migrations, verify gave %+v", report)
	}

	// A switchover is refused for as long as a difference that was found is still there.
	s.fresh()
	s.tamper(`ALTER ROLE clerk NOLOGIN`)
	s.run(&report, "verify", "--schemas")
	if _, err := s.Output(t.Context(), "switchover", "--dry-run"); err == nil || !strings.Contains(err.Error(), "clerk on node n0 differs") {
		t.Fatalf("a switchover to a standby where clerk cannot log in gave %v", err)
	}
	_, err = s.Output(t.Context(), "switchover", "--dry-run", "--accept-schema-differences")
	pgtest.Must(t, err)
	s.tamper(`ALTER ROLE clerk LOGIN`)
	_, err = s.Output(t.Context(), "switchover", "--dry-run")
	pgtest.Must(t, err)

	// The standby gets this role through the stream, and never hears that it was dropped.
	admin(`CREATE ROLE leaver LOGIN`)
	admin(`SET tidemark.internal = on; DROP ROLE leaver`)
	s.fresh()
	s.tamper(`
		CREATE OR REPLACE FUNCTION earth() RETURNS float8 RETURN 1; ALTER TABLE keyed DISABLE TRIGGER ALL;
		DROP MATERIALIZED VIEW totals; CREATE VIEW totals AS SELECT; DROP INDEX by_cents; ALTER TABLE accounts ALTER cents SET DEFAULT 1;
		GRANT DELETE ON accounts TO clerk; ALTER POLICY p ON t USING (true); CREATE OR REPLACE FUNCTION g() RETURNS text RETURN 'other';
		CREATE ROLE unlisted LOGIN; ALTER ROLE clerk PASSWORD 'old'; ALTER ROLE readers BYPASSRLS; GRANT pg_read_all_data TO clerk;
		ALTER ROLE clerk SET work_mem = '1GB'; GRANT SET ON PARAMETER log_statement TO clerk; REVOKE USAGE ON LANGUAGE sql FROM PUBLIC`)
	s.expectObjects(
		"roles: membership clerk in pg_read_all_data", "roles: password clerk", "roles: privilege SET on the parameter log_statement of clerk",
		"roles: privilege USAGE on the language sql", "roles: role leaver", "roles: role readers", "roles: role unlisted", "roles: setting work_mem for clerk",
		"schema: accounts", "schema: acl public.TABLE accounts", "schema: extension function public.earth()", "schema: function public.g()", "schema: index public.by_cents",
		"schema: key triggers public.keyed", "schema: materialized view public.totals", "schema: policy public.t p", "schema: view public.totals")

	_, err = s.Output(t.Context(), "recopy", "--node", "n0", "--yes")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the copy is done", func() bool {
		return ask[bool](s, "west", `SELECT stage = 'done' AND wanted_in IS NULL FROM tidemark.copy`)
	})
	s.fresh()
	// The copy leaves the role that was made on the standby to its maker.
	s.expectObjects("roles: role unlisted")
	if ask[bool](s, "west", `SELECT rolcanlogin FROM pg_roles WHERE rolname = 'unlisted'`) {
		t.Error("a role that the primary lacks can still log in")
	}
	s.tamper(`DROP ROLE unlisted`)
	s.expectObjects()
}
