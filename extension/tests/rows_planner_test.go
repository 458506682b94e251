package extension_test

import "testing"

// The check of the domain runs while the query is parsed, and drops a function that the query has already looked up.
func TestPlannerSurvivesADroppedFunction(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	app := s.as("postgres")
	app.run(`CREATE FUNCTION pg_temp.f(int, int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE FUNCTION pg_temp.zap(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN DROP FUNCTION pg_temp.f; RETURN true; END';
		CREATE DOMAIN pg_temp.d AS int CHECK (pg_temp.zap(VALUE))`)
	app.refuses("XX000", `SELECT '{1}'::pg_temp.d[] FROM pg_temp.f(1, 2)`) // as without the extension
	s.expect("1", `SELECT 1`)
}
