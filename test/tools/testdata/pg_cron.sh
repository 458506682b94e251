# pg_cron: the standby has the schedule too, and must not run it until it is the primary.
first() {
	admin -c 'CREATE EXTENSION pg_cron' -c 'GRANT USAGE ON SCHEMA cron TO app'
	app -c 'CREATE TABLE sweeps (port int)' -c "SELECT cron.schedule('sweep', '0 0 30 2 *', 'INSERT INTO sweeps VALUES (inet_server_port())')"
	again
}

# The job names its server's port, so an operator has to change that after a switchover. It is left with a date that never
# comes, so that the tables stand still while they are compared.
again() {
	app -c 'DELETE FROM sweeps'
	admin -c "UPDATE cron.job SET schedule = '* * * * *', nodename = '$PGHOST', nodeport = $PGPORT"
	eventually holds 'SELECT count(*) > 0 FROM sweeps'
	admin -c "UPDATE cron.job SET schedule = '0 0 30 2 *'"
	eventually holds "SELECT bool_and(status = 'succeeded') FROM cron.job_run_details"
	expect 1 'SELECT count(*) FROM sweeps'
}
