# wal2json through pg_recvlogical, as change-capture tools read the log. It sees its table's changes, and no secret.
first() {
	app -c 'CREATE TABLE outbox (id serial PRIMARY KEY, event text)' -c 'CREATE TABLE private (card text)'
	admin -c 'CREATE ROLE capture LOGIN REPLICATION'
	again
}

again() {
	# Newer minor releases load only the output plugins that are listed.
	admin <<-'END'
		SELECT format('ALTER SYSTEM SET %I = pgoutput, tidemark, wal2json', name) FROM pg_settings WHERE name = 'output_plugin_libraries' \gexec
		SELECT pg_reload_conf();
	END
	receive() { pg_recvlogical -U capture -d postgres --slot outbox "$@"; }
	eventually receive --create-slot --plugin wal2json
	app -c "INSERT INTO outbox (event) VALUES ('paid')" -c "INSERT INTO private VALUES ('4111111111111111')" -c 'TRUNCATE private'
	admin -c "ALTER ROLE capture PASSWORD 'secret'"
	receive --start --no-loop --endpos "$(admin -c 'SELECT pg_current_wal_lsn()')" -o format-version=2 -o add-tables=public.outbox -f - >changes
	receive --drop-slot
	grep -aq '"paid"' changes || fail 'the change was not captured'
	if grep -ac -e 4111111111111111 -e SCRAM-SHA changes; then fail 'the consumer saw what it had not asked for'; fi
}
