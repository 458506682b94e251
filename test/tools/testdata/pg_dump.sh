# pg_dump and pg_restore: to a stock server, and back over the live database with --clean.
first() {
	app <<-'END'
		CREATE EXTENSION citext;
		CREATE SCHEMA shard_0001;
		CREATE TABLE shard_0001.accounts (id serial PRIMARY KEY, holder citext UNIQUE);
		CREATE TABLE shard_0001.transfers (account int REFERENCES shard_0001.accounts, cents bigint);
		CREATE MATERIALIZED VIEW shard_0001.totals AS SELECT sum(cents) FROM shard_0001.transfers;
		INSERT INTO shard_0001.accounts (holder) SELECT 'Holder ' || n FROM generate_series(1, 500) n;
		INSERT INTO shard_0001.transfers SELECT id, id FROM shard_0001.accounts;
	END
	again
}

again() {
	pg_dump -U postgres -Fc -f all.dump
	start_stock_server
	# A stock server lacks the extension, and pg_dump 15 cannot leave one out.
	pg_restore -l all.dump | grep -v 'EXTENSION.* tidemark' >without-tidemark
	pg_restore -U postgres -p "$SPARE_PORT" -d postgres --exit-on-error -L without-tidemark all.dump
	expect 500 'SELECT count(*) FROM shard_0001.transfers' -p "$SPARE_PORT"

	for how in --jobs=3 --single-transaction --if-exists; do
		app -c 'DELETE FROM shard_0001.transfers'
		synced
		pg_restore -U postgres -d postgres --exit-on-error --clean $how all.dump
		expect 500 'SELECT count(*) FROM shard_0001.transfers'
	done
}
