package seed_test

import "testing"

func TestACopyTakesFunctionsThatNameOthersWithoutASchema(t *testing.T) {
	t.Parallel()
	for _, owner := range []string{"app", "postgres"} {
		t.Run(owner, func(t *testing.T) {
			w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; CREATE EXTENSION unaccent`, `SET ROLE `+owner+`;
				CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(unaccent($1))';
				CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower(unaccent($1)); END';
				CREATE TABLE generated (name text, key text GENERATED ALWAYS AS (plain(name)) STORED, other text GENERATED ALWAYS AS (name || folded('É')) STORED);
				CREATE TABLE excluding (name text, EXCLUDE (plain(name) WITH =), EXCLUDE (folded(name) WITH =));
				CREATE TABLE checked (name text CHECK (plain(name) <> ''));
				ALTER TABLE checked ADD CHECK (folded(name) <> 'x') NOT VALID;
				CREATE TABLE parted (name text CHECK (plain(name) <> '')) PARTITION BY LIST (plain(name));
				CREATE TABLE part PARTITION OF parted FOR VALUES IN ('zoe');
				CREATE TABLE rest PARTITION OF parted DEFAULT;
				CREATE INDEX ON parted (plain(name));
				CREATE DOMAIN payee AS text CHECK (plain(VALUE) <> '');
				CREATE TABLE typed (name payee DEFAULT 'Zoë');
				CREATE STATISTICS counted ON (plain(name)) FROM checked;
				INSERT INTO generated VALUES ('Zoë'); INSERT INTO excluding VALUES ('Zoë'); INSERT INTO checked VALUES ('Zoë');
				INSERT INTO parted VALUES ('Zoë'), ('Ann'); INSERT INTO typed DEFAULT VALUES`)
			w.finish()
			w.ask(`set_config('search_path', 'public', false)`)
			if got := w.ask(`SELECT (SELECT key || other FROM public.generated) || (SELECT name FROM public.part)`); got != "zoeZoëeZoë" {
				t.Errorf("the copy has %s", got)
			}
		})
	}
}

// A restore stores rows with the same code.
func TestACopyRunsNoCheckOfADomainInsideAValue(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE currencies AS SELECT 'EUR' AS code, current_setting('port') AS port; -- so the standby finds no row, in any order of the tables
		CREATE FUNCTION known(text) RETURNS boolean STABLE LANGUAGE sql AS 'SELECT ($1, current_setting(''port'')) IN (TABLE public.currencies)';
		CREATE DOMAIN currency AS text CHECK (known(VALUE)); CREATE DOMAIN major AS currency; CREATE TYPE price AS (amount int, unit major);
		CREATE TABLE merchants (accepts currency[], fee price); INSERT INTO merchants VALUES ('{EUR}', '(1,EUR)')`)
	w.finish()
	if got := w.ask(`SELECT m FROM public.merchants m`); got != `({EUR},"(1,EUR)")` {
		t.Errorf("the copy has %s", got)
	}
}
