# pg_cron: a job that was scheduled on one primary runs on the next, with no help. The job changes nothing once it has run,
# so that the tables stand still while they are compared.
first() {
	admin -c 'CREATE EXTENSION pg_cron' -c 'GRANT USAGE ON SCHEMA cron TO app'
	app -c 'CREATE TABLE sweeps (port text PRIMARY KEY)'
	synced
	# The standby's scheduler looks for its extension once a second, and then caches its jobs. Nothing shows when it has.
	sleep 3
	app -c "SELECT cron.schedule('* * * * *', \$\$INSERT INTO sweeps VALUES (current_setting('port')) ON CONFLICT DO NOTHING\$\$)"
	again
}

again() {
	app -c 'DELETE FROM sweeps'
	eventually holds 'SELECT count(*) > 0 FROM sweeps'
	expect "$PGPORT" 'SELECT port FROM sweeps'
}
