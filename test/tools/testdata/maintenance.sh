# reindexdb, vacuumdb, clusterdb and pg_amcheck on the whole database. They start while the decoder is still behind.
first() {
	app -c 'CREATE TABLE maintained (id serial PRIMARY KEY, note text)' -c 'ALTER TABLE maintained CLUSTER ON maintained_pkey'
	again
}

again() {
	app -c 'DELETE FROM maintained' -c 'INSERT INTO maintained (note) SELECT md5(n::text) FROM generate_series(1, 50000) n'
	reindexdb -U postgres
	vacuumdb -U postgres --quiet --full --analyze
	clusterdb -U postgres
	reindexdb -U postgres --concurrently --schema public
	pg_amcheck -U postgres --install-missing --heapallindexed --schema public
}
