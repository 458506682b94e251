package initcopy_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func (w *twins) mustHaveTheSameCatalog() {
	w.t.Helper()
	var sides [2][]string
	for i, s := range []*pgtest.Server{w.primary, w.standby} {
		var err error
		sides[i], err = migrate.Catalog(w.t.Context(), s.Connect(pgserver.Superuser), "Local")
		pgtest.Must(w.t, err)
	}
	for i, side := range []string{"primary", "standby"} {
		for _, line := range sides[i] {
			if _, found := slices.BinarySearch(sides[1-i], line); !found {
				w.t.Errorf("only the %s has %s", side, line)
			}
		}
	}
}

func TestACopyHasTheCatalogOfItsOriginal(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE target (id int PRIMARY KEY);
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TABLE whole (id int PRIMARY KEY REFERENCES target, code text, grid int[][] CHECK (grid <> '{}'), UNIQUE (id, code)) PARTITION BY LIST (id);
		CREATE INDEX ON whole (code); CREATE TRIGGER pass BEFORE INSERT ON whole FOR EACH ROW EXECUTE FUNCTION pass();
		CREATE TABLE born PARTITION OF whole FOR VALUES IN (1);
		CREATE TABLE picky PARTITION OF whole (code NOT NULL, CONSTRAINT whole_grid_check CHECK (grid <> '{}')) FOR VALUES IN (7);
		CREATE TABLE gone PARTITION OF whole FOR VALUES IN (2);
		CREATE TABLE middle PARTITION OF whole FOR VALUES IN (3) PARTITION BY LIST (id); CREATE TABLE below PARTITION OF middle DEFAULT;
		CREATE TABLE joined (LIKE whole INCLUDING ALL, FOREIGN KEY (id) REFERENCES target); ALTER TABLE whole ATTACH PARTITION joined FOR VALUES IN (4);
		CREATE TABLE bare (LIKE whole INCLUDING CONSTRAINTS); ALTER TABLE whole ATTACH PARTITION bare FOR VALUES IN (5);
		CREATE TABLE visits (id int REFERENCES whole);
		CREATE TABLE late PARTITION OF whole FOR VALUES IN (6);
		ALTER TABLE whole DETACH PARTITION gone; ALTER TABLE whole ADD later int DEFAULT 1 CHECK (later > 0);
		ALTER TABLE whole RENAME code TO label; ALTER TABLE born DISABLE TRIGGER pass;

		CREATE TABLE parent (a int CONSTRAINT small CHECK (a < 9), b int, c serial, g int GENERATED ALWAYS AS (a + 1) STORED);
		CREATE TABLE uncle (a int CONSTRAINT small CHECK (a < 9));
		CREATE TABLE child (b int) INHERITS (parent, uncle);
		CREATE TABLE adopted (LIKE parent INCLUDING ALL); ALTER TABLE adopted INHERIT parent;
		CREATE TABLE orphan () INHERITS (parent); ALTER TABLE orphan NO INHERIT parent;
		ALTER TABLE parent ADD CONSTRAINT doubted CHECK (b > 0) NOT VALID; ALTER TABLE child VALIDATE CONSTRAINT doubted;
		CREATE TABLE elder (a int CHECK (a > 0)); CREATE TABLE heir () INHERITS (elder); CREATE TABLE next () INHERITS (heir); ALTER TABLE ONLY elder DROP a;
		ALTER TABLE child ADD CONSTRAINT twice CHECK (b > 1); ALTER TABLE parent ADD CONSTRAINT twice CHECK (b > 1) NOT VALID;

		CREATE TYPE pair AS (a int, b text[][]); CREATE TABLE typed OF pair (a PRIMARY KEY); CREATE DOMAIN grid AS int[][] DEFAULT '{}' CHECK (VALUE <> '{1}');
		CREATE TYPE mood AS ENUM ('low', 'high'); ALTER TYPE mood ADD VALUE 'fair' BEFORE 'high'; CREATE TYPE span AS RANGE (SUBTYPE = float8);
		CREATE VIEW spans AS SELECT span(1, 2), span_multirange(span(3, 4)); CREATE SCHEMA aside;
		ALTER TYPE span RENAME TO reach; ALTER TYPE reach SET SCHEMA aside; ALTER TYPE span_multirange RENAME TO reaches;
		CREATE TABLE renamed (id int GENERATED ALWAYS AS IDENTITY, n serial, r int4range, EXCLUDE USING gist (r WITH &&), u int NOT NULL);
		CREATE UNIQUE INDEX u ON renamed (u); ALTER TABLE renamed ADD PRIMARY KEY USING INDEX u, REPLICA IDENTITY FULL, ALTER n TYPE bigint, CLUSTER ON u;
		CREATE INDEX sums ON renamed ((u + n)); ALTER INDEX sums ALTER 1 SET STATISTICS 5; CREATE STATISTICS stats ON u, n FROM renamed;
		ALTER TABLE renamed RENAME u TO v; ALTER TABLE renamed RENAME TO anew; CREATE VIEW shown AS SELECT v FROM anew; ALTER VIEW shown RENAME v TO w;
		CREATE TABLE selected AS SELECT grid, ARRAY[1] list FROM whole; CREATE MATERIALIZED VIEW kept AS SELECT grid FROM whole`)
	w.finish()
	w.mustHaveTheSameCatalog()
}

func TestACopyHasTheCatalogThatRandomMigrationsLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := startTwins(t)
			conn := w.primary.Connect(pgserver.Superuser)
			for generator, i := migrate.NewGenerator("random", seed), 0; i < 1500; i++ {
				pgtest.Must(t, generator.Step(t.Context(), conn))
			}
			w.finish()
			w.mustHaveTheSameCatalog()
		})
	}
}
