# pgTAP, with the tools that developers use beside it: hypopg, plpgsql_check and pg_dirtyread.
first() {
	for name in pgtap hypopg plpgsql_check pg_dirtyread; do admin -c "CREATE EXTENSION $name"; done
	app -c 'CREATE TABLE refunds (id serial PRIMARY KEY, cents int)'
	again
}

again() {
	app -c BEGIN -c 'SELECT plan(2)' -c "SELECT has_table('refunds')" -c "SELECT lives_ok('ALTER TABLE refunds ADD reason text')" -c 'SELECT finish(true)' -c ROLLBACK
	app -c "SELECT hypopg_create_index('CREATE INDEX ON refunds (cents)')" -c 'EXPLAIN SELECT FROM refunds WHERE cents = 1' -c 'INSERT INTO refunds (cents) VALUES (1), (2)' -c 'DELETE FROM refunds WHERE cents = 1'
	admin -c "SELECT count(*) FROM pg_dirtyread('refunds') r (id int, cents int)"
}
