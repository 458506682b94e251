package seed_test

import "testing"

func TestAChildKeepsWhereItDepartsFromItsParent(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE parent (id int PRIMARY KEY, "A note" text COMPRESSION pglz NOT NULL); ALTER TABLE parent ALTER "A note" SET STORAGE EXTERNAL;
		CREATE TABLE child (extra int) INHERITS (parent);
		ALTER TABLE child ALTER id DROP NOT NULL, ALTER "A note" DROP NOT NULL, ALTER "A note" SET STORAGE EXTENDED, ALTER "A note" SET COMPRESSION default;
		CREATE TABLE loose () INHERITS (child);
		CREATE TABLE strict (id int NOT NULL) INHERITS (child);
		CREATE TABLE twice () INHERITS (loose, strict); ALTER TABLE twice ALTER id DROP NOT NULL;
		ALTER TABLE parent ADD later int NOT NULL DEFAULT 1; ALTER TABLE ONLY child ALTER later DROP NOT NULL;
		INSERT INTO child VALUES (NULL, NULL, 1, NULL); INSERT INTO loose VALUES (NULL, NULL, 2); INSERT INTO twice VALUES (NULL, NULL, 3)`)
	w.finish()
	w.mustBeEqual()
}
