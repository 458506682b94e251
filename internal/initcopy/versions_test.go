package initcopy_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACopyKeepsTheObjectsOf18(t *testing.T) {
	pgtest.Since(t, 18)
	t.Parallel()
	w := startTwins(t, `
		CREATE DOMAIN needed AS int CONSTRAINT there NOT NULL; CREATE COLLATION fast (provider = builtin, locale = 'PG_UNICODE_FAST');
		CREATE TABLE parent (id int CONSTRAINT known NOT NULL, twice int GENERATED ALWAYS AS (id * 2) STORED, v int, own int NOT NULL NO INHERIT);
		CREATE TABLE child (name text COLLATE fast CONSTRAINT named NOT NULL, short text GENERATED ALWAYS AS (left(name, 1)) STORED) INHERITS (parent);
		INSERT INTO child (id, name) VALUES (1, 'ann'); INSERT INTO parent (id, own) VALUES (2, 2);
		ALTER TABLE parent ADD late needed DEFAULT 1, ADD CONSTRAINT hoped NOT NULL v NOT VALID, ADD CHECK (id < 0) NOT ENFORCED;

		CREATE TABLE elder (a int, b int CHECK (b < 0) NOT ENFORCED, c int CONSTRAINT left_behind NOT NULL); CREATE TABLE heir () INHERITS (elder);
		INSERT INTO heir VALUES (1, 1, 1); ALTER TABLE ONLY elder DROP b, DROP c;

		CREATE TABLE rates (kind int4range, during daterange, PRIMARY KEY (kind, during WITHOUT OVERLAPS));
		CREATE TABLE deals (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, kind int4range, during daterange, next int REFERENCES deals NOT ENFORCED,
			FOREIGN KEY (kind, PERIOD during) REFERENCES rates) PARTITION BY LIST (id);
		CREATE TABLE all_deals PARTITION OF deals DEFAULT;
		CREATE TABLE no_deals (id int CONSTRAINT its_own NOT NULL, kind int4range, during daterange, next int);
		ALTER TABLE deals ATTACH PARTITION no_deals FOR VALUES IN (0);
		INSERT INTO rates VALUES ('[1,2)', '[2027-01-01,)'); INSERT INTO all_deals VALUES (DEFAULT, '[1,2)', '[2027-02-01,)', 99)`)
	w.finish()
	w.mustBeEqual()
	w.mustHaveTheSameKeys()
	w.mustHaveTheSameCatalog()
}
