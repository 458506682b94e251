package restore_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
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
		       (SELECT string_agg(concat(' ', object, secrets), '' ORDER BY object) FROM tidemark.present_secrets() WHERE object !~ '^ROLE')
		FROM pg_authid WHERE rolname IN ('pay', 'fees', 'cards')`
	want := ask[string](s, s.Leaders("east")[0], secrets)
	const ledger = `SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = 'ledger'`
	wantLedger := ask[string](s, s.Leaders("east")[1], ledger)
	s.archived()
	point := s.archived()
	s.asSuperuser(0, `DROP FOREIGN DATA WRAPPER nowhere CASCADE`, `ALTER ROLE fees RENAME TO oops`, `DROP ROLE pay, oops, cards`,
		`CREATE ROLE cards LOGIN PASSWORD 'another'`, `CREATE FOREIGN DATA WRAPPER nowhere`,
		`CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'a later one')`, `DROP SERVER far`,
		`CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'the last one')`,
		`ALTER ROLE clerk RENAME TO teller`, `ALTER SERVER bank RENAME TO aside`, `ALTER SERVER mint RENAME TO bank`)
	s.asSuperuser(1, `ALTER ROLE ledger PASSWORD NULL`)
	s.archived()

	pgtest.Must(t, s.Kill(t.Context(), "east"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n1"))
	_, plan := s.try(nil, "failover --dry-run --to west --point", point.Number, "--deadline", trial.Patience)
	if !strings.Contains(plan, "On n0, n1, passwords") || !strings.Contains(plan, "revoked since may log in again") || strings.Contains(plan, "without the passwords") {
		t.Errorf("the plan should say that revoked passwords come back, and that none is lacking:\n%s", plan)
	}
	s.fails(refused, "n0, n1 would get back the roles", "failover --yes --to west --accept-loss --point", point.Number, "--deadline", trial.Patience)
	code, said := s.try(nil, "failover --yes --to west --accept-loss --accept-old-passwords --point", point.Number, "--deadline", trial.Patience)
	if code != 0 {
		t.Fatalf("the failover ended with %d:\n%s", code, said)
	}
	if got := ask[string](s, s.Leaders("west")[0], secrets); got != want {
		t.Errorf("the refilled node has\n%s, not\n%s", got, want)
	}
	if got := ask[string](s, s.Leaders("west")[1], ledger); got != wantLedger {
		t.Errorf("on the node with a new disk, the role has the password %s", got)
	}
}

func TestSecretsAreSealedInABaseSnapshotAndNeedTheNodesKey(t *testing.T) {
	s := startSite(t, rig.Options{})
	pgtest.Must(t, s.load.Abort())
	// file_fdw's validator demands a file, and checks the format.
	objects := func(n int) string {
		return fmt.Sprintf(`CREATE ROLE pay%[1]d LOGIN PASSWORD 'hush'; ALTER ROLE pay%[1]d SET app.key = 'hush'; ALTER ROLE pay%[1]d SET work_mem = '7MB';
			CREATE FOREIGN TABLE public.f%[1]d (i int) SERVER files OPTIONS (filename '/hush', format 'csv'); ALTER TABLE public.f%[1]d OPTIONS (ADD header 'true')`, n)
	}
	s.asSuperuser(0, `CREATE EXTENSION file_fdw SCHEMA public`, `CREATE SERVER files FOREIGN DATA WRAPPER file_fdw`, objects(1))
	s.archived()
	s.run(nil, "recopy --yes --node n0") // so that a base snapshot has those
	s.archived()
	agentsFile := identity.File(s.TLSDir(), "west-n0-a")
	beforeRotation, err := os.ReadFile(agentsFile)
	pgtest.Must(t, err)
	s.run(nil, "certs new-key")
	s.asSuperuser(0, objects(2))
	point := s.archived()

	const secrets = `SELECT concat_ws(' | ',
		(SELECT string_agg(concat_ws(' ', a.rolpassword, ARRAY(SELECT unnest(rolconfig) ORDER BY 1)), ', ' ORDER BY rolname) FROM pg_authid a JOIN pg_roles USING (rolname) WHERE rolname ~ '^pay'),
		(SELECT string_agg(DISTINCT ARRAY(SELECT unnest(ftoptions) ORDER BY 1)::text, ', ') FROM pg_foreign_table))`
	if r := s.restore(point, "--without-secrets"); len(r.WithoutSecrets) != 2 {
		t.Errorf("the restore says that it left out the secrets of %v", r.WithoutSecrets)
	}
	if got := ask[string](s, s.target(), secrets); got != "{work_mem=7MB}, {work_mem=7MB} | {filename=<sealed>,format=<sealed>,header=<sealed>}" {
		t.Errorf("without the key the target has %s", got)
	}
	if r := s.restore(point); len(r.WithoutSecrets) != 0 {
		t.Errorf("the restore left out the secrets of %v", r.WithoutSecrets)
	}
	want := ask[string](s, s.Leaders("east")[0], secrets)
	if got := ask[string](s, s.target(), secrets); got != want {
		t.Errorf("with the key the target has\n%s, not\n%s", got, want)
	}

	t.Log("the standby's agent has a file from before there were keys")
	s.takeKeysFrom("west-n0-a")
	s.fails(9, "the agent has no key", "doctor")
	s.asSuperuser(0, `ALTER ROLE pay1 PASSWORD 'another'`)
	pgtest.Eventually(t, "the status names the cause", func() bool {
		_, said := s.try(nil, "status")
		return strings.Contains(said, "cannot seal a secret")
	})
	s.run(nil, "certs")
	s.archived()

	t.Log("a refill waits for the key, and keeps the node's tables meanwhile")
	pgtest.Must(t, os.WriteFile(agentsFile, beforeRotation, 0o600))
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	failover := []any{"failover --to west --accept-loss --accept-old-passwords --point", point.Number}
	pgtest.Eventually(t, "the plan names the agent, and objects", func() bool { // not while the agent is slow to answer
		code, plan := s.try(nil, append(failover, "--dry-run")...)
		return code == refused && strings.Contains(plan, "The agent of west-n0-a lacks a key") && strings.Contains(plan, "key_missing")
	})
	done := make(chan int, 1)
	go func() {
		code, _ := s.try(nil, append(failover, "--yes --accept-closed-nodes --deadline", trial.Patience)...)
		done <- code
	}()
	pgtest.Eventually(t, "the agent says which key it lacks", func() bool {
		return strings.Contains(s.LogTail("agent:west-n0-a", 1<<20), "this process lacks key")
	})
	if n := ask[int](s, s.Leaders("west")[0], `SELECT count(*) FROM pg_foreign_table`); n != 2 {
		t.Errorf("the node has %d foreign tables left", n)
	}
	s.run(nil, "certs")
	if code := <-done; code != 0 {
		t.Fatalf("the failover ended with %d", code)
	}
	if got := ask[string](s, s.Leaders("west")[0], secrets); got != want {
		t.Errorf("the refilled node has\n%s, not\n%s", got, want)
	}
}

func TestWithoutTheKeyAPointStillRestoresAndANodeCanBeRefilled(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.UnencryptedArchive = true }})
	pgtest.Must(t, s.load.Abort())
	s.asSuperuser(0, `CREATE ROLE pay LOGIN PASSWORD 'hush'`, `CREATE FOREIGN DATA WRAPPER nowhere`,
		`CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (token 'hush')`, `CREATE TABLE public.cards AS SELECT 'a' AS number`,
		`ALTER DATABASE postgres SET app.rounds = 3`, `SET app.rounds = 3`,
		`CREATE FUNCTION public.salted(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
		 AS $$BEGIN RETURN repeat($1, current_setting('app.rounds')::int); END$$`,
		`CREATE INDEX salted_cards ON public.cards (public.salted(number))`)
	s.archived()
	s.run(nil, "recopy --yes --node n0") // so that a base snapshot has those, and no schema change follows it
	s.archived()

	code, said := s.try(nil, "restore --without-secrets --point", s.archived().Number, s.into())
	if code != 0 || !strings.Contains(said, "salted_cards") {
		t.Errorf("the restore should name the index that needs a setting, and ended with %d:\n%s", code, said)
	} else if ask[bool](s, s.target(), `SELECT indisvalid FROM pg_index WHERE indexrelid = 'public.salted_cards'::regclass`) {
		t.Error("the index counts as valid")
	}

	t.Log("every copy of the key is lost with the primary")
	s.asSuperuser(0, `DROP INDEX public.salted_cards`)
	const password = `SELECT rolpassword FROM pg_authid WHERE rolname = 'pay'`
	want := ask[string](s, s.Leaders("east")[0], password)
	point := s.archived()
	s.asSuperuser(0, `DROP TABLE public.cards`)
	s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	s.takeKeysFrom("west-n0-a")
	waiver := fmt.Sprintf(`INSERT INTO tidemark.waived_secrets VALUES (%d)`, point.Number)
	failover := []any{"failover --yes --to west --accept-loss --accept-closed-nodes --point", point.Number, "--deadline"}
	pgtest.Eventually(t, "the failover names the way out", func() bool {
		_, said := s.try(nil, append(failover, "5s")...)
		return strings.Contains(said, waiver)
	})
	s.locally("west", waiver)
	s.run(nil, append(failover, trial.Patience)...)
	west := s.Leaders("west")[0]
	if got := ask[string](s, west, password); got != want {
		t.Errorf("the role has the password %s", got)
	}
	const rest = `SELECT concat_ws(' ', (TABLE public.cards), (SELECT secrets FROM tidemark.kept_secrets WHERE u = 0 AND object = 'SERVER far'),
		(SELECT count(*) FROM tidemark.waived_secrets))`
	if got := ask[string](s, west, rest); got != "a {token=hush} 0" {
		t.Errorf("its rows, what it has stored for an operator, and the waivers are %s", got)
	}
}

// takeKeysFrom leaves an agent with a file from before there were keys.
func (s *site) takeKeysFrom(agent string) {
	s.Helper()
	file := identity.File(s.TLSDir(), agent)
	text, err := os.ReadFile(file)
	pgtest.Must(s.T, err)
	withoutKeys, _, _ := strings.Cut(string(text), "-----BEGIN TIDEMARK")
	pgtest.Must(s.T, os.WriteFile(file, []byte(withoutKeys), 0o600))
}

func TestWithoutTLSTheArchiveKeepsItsSecretsAndANewDiskGetsThem(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.TLS.Disabled = true }})
	pgtest.Must(t, s.load.Abort())
	s.asSuperuser(0, `CREATE FOREIGN DATA WRAPPER nowhere`, `CREATE SERVER bank FOREIGN DATA WRAPPER nowhere OPTIONS (password 'swordfish')`)
	const options = `SELECT srvoptions::text FROM pg_foreign_server`
	point := s.archived()
	s.restore(point)
	if got := ask[string](s, s.target(), options); got != "{password=<sealed>}" {
		t.Errorf("a restore with no agent's file gives %s", got)
	}

	pgtest.Must(t, s.Kill(t.Context(), "east"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "west-n0"))
	s.run(nil, "failover --yes --to west --accept-loss --point", point.Number, "--deadline", trial.Patience)
	if got := ask[string](s, s.Leaders("west")[0], options); got != "{password=swordfish}" {
		t.Errorf("the refilled node has %s", got)
	}
}
