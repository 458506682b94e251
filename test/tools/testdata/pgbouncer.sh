# PgBouncer in transaction mode: migrations and writes of several clients share two server connections.
first() { again; }

again() {
	cat >pgbouncer.ini <<-END
		[databases]
		$PGDATABASE = host=$PGHOST port=$PGPORT user=$PGUSER
		[pgbouncer]
		listen_addr = $PGHOST
		listen_port = $SPARE_PORT
		unix_socket_dir =
		auth_type = any
		pool_mode = transaction
		default_pool_size = 2
		server_reset_query_always = 1
	END
	if [ "$(id -u)" = 0 ]; then echo 'user = nobody' >>pgbouncer.ini; fi
	pgbouncer -q pgbouncer.ini &
	trap "kill $!" EXIT
	eventually pg_isready -q -p "$SPARE_PORT"
	app -p "$SPARE_PORT" -c 'CREATE TABLE IF NOT EXISTS pooled (client int)' -c 'TRUNCATE pooled'
	echo 'INSERT INTO pooled VALUES (:client_id)' >write.sql
	echo 'BEGIN; ALTER TABLE pooled ADD passing int DEFAULT 1; INSERT INTO pooled VALUES (-1); ALTER TABLE pooled DROP passing; COMMIT;' >migrate.sql
	pgbench -n -p "$SPARE_PORT" -c 8 -t 25 -f write.sql@20 -f migrate.sql@1
	expect 200 'SELECT count(*) FROM pooled'
}
