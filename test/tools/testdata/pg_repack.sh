# pg_repack: swaps the files of a table that once lost a column and gained one with a default, while it is written to.
first() {
	admin -c 'CREATE EXTENSION pg_repack'
	app <<-'END'
		CREATE TABLE balances (id int PRIMARY KEY, gone text, cents bigint, note text);
		INSERT INTO balances SELECT n, 'gone', n, repeat(md5(n::text), n % 200) FROM generate_series(1, 5000) n;
		CREATE INDEX ON balances (cents);
		ALTER TABLE balances DROP gone, ADD currency text DEFAULT 'EUR';
	END
	echo 'UPDATE balances SET cents = cents + 1 WHERE id = (SELECT (random() * 5000)::int)' >update.sql
	again
}

again() {
	synced
	pgbench -n -f update.sql -R 200 -T 3 &
	pg_repack -U postgres --no-kill-backend --table balances --order-by cents
	pg_repack -U postgres --no-kill-backend --table balances --only-indexes
	wait $!
	pg_repack -U postgres --no-kill-backend --exclude-extension=tidemark
	expect 5000 "SELECT count(*) FROM balances WHERE currency = 'EUR'"
}
