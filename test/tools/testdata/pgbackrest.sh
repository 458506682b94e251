# pgBackRest: a backup of the primary with its WAL, and a restore that has the rows and refuses writes.
first() {
	app -c 'CREATE TABLE backed_up AS SELECT generate_series(1, 1000) n'
	again
}

again() {
	rm -rf repository restored
	admin -c "ALTER SYSTEM SET archive_command = 'pgbackrest --config=$PWD/pgbackrest.conf --stanza=lab archive-push %p'" -c 'SELECT pg_reload_conf()'
	cat >pgbackrest.conf <<-END
		[global]
		repo1-path=$PWD/repository
		repo1-retention-full=1
		lock-path=$PWD/locks
		log-level-file=off
		start-fast=y
		compress-type=lz4
		[lab]
		pg1-path=$(admin -c 'SHOW data_directory')
		pg1-port=$PGPORT
		pg1-user=postgres
	END
	backrest() { as_server pgbackrest --config="$PWD/pgbackrest.conf" --stanza=lab "$@"; }
	backrest stanza-create
	backrest backup
	admin -c 'ALTER SYSTEM RESET archive_command' -c 'SELECT pg_reload_conf()'
	backrest restore --pg1-path="$PWD/restored" --archive-mode=off
	start_server restored
	eventually holds 'SELECT NOT pg_is_in_recovery()' -p "$SPARE_PORT"
	expect 1000 'SELECT count(*) FROM backed_up' -p "$SPARE_PORT"
	if app -p "$SPARE_PORT" -c 'DELETE FROM backed_up'; then fail 'the restored server took a write'; fi
}
