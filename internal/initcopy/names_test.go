package initcopy_test

import "testing"

func TestACopyTakesNamesThatLookLikeHeadings(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE "r; Owner: postgres"; CREATE SCHEMA "s; Type: VIEW" AUTHORIZATION "r; Owner: postgres"; CREATE SCHEMA "a; Owner: b";
		CREATE TABLE "Report; Type: monthly" (i int PRIMARY KEY); CREATE TABLE "a; Owner: b"."x;" ();
		SET ROLE "r; Owner: postgres";
		CREATE TABLE "s; Type: VIEW"."x; Type: EXTENSION; Schema: -; Owner: -" ("c; Schema: d" serial UNIQUE)`)
	w.finish()
	w.mustBeEqual()
}

// Whoever may create a schema could otherwise stop every copy.
func TestACopyDoesNotTakeASchemaForAnOwner(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE r; CREATE SCHEMA "r; Owner: r" AUTHORIZATION r; SET ROLE r; CREATE TABLE "r; Owner: r".x (i int)`)
	w.finish()
	w.mustBeEqual()
}
