# Graphile Worker: its own long series of migrations, and jobs that are taken with SKIP LOCKED.
first() {
	mkdir tasks
	echo 'module.exports = (job, { query }) => query("INSERT INTO webhooks VALUES ($1)", [job.n]);' >tasks/deliver.js
	graphile-worker --schema-only
	app -c 'CREATE TABLE webhooks (n int)'
	again
}

again() {
	app -c 'TRUNCATE webhooks' -c "SELECT count(graphile_worker.add_job('deliver', json_build_object('n', n))) FROM generate_series(1, 50) n"
	synced
	graphile-worker --once --jobs 4
	expect 50 'SELECT count(*) FROM webhooks'
}
