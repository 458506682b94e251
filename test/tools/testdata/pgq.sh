# PgQ: a queue whose tables are made, rotated and truncated by the extension's functions. It finds a batch's events by
# transaction ids and snapshots, and its ticker stops if those go back.
first() {
	admin -c 'CREATE EXTENSION pgq' -c "SELECT pgq.create_queue('payouts')" -c "SELECT pgq.register_consumer('payouts', 'bank')" \
		-c "SELECT pgq.set_queue_config('payouts', 'ticker_max_count', '1'), pgq.set_queue_config('payouts', 'rotation_period', '0')"
	again
}

again() {
	# A busy primary uses far more ids than its twin, which applies in batches.
	admin -c 'SET synchronous_commit = off' -c 'DO $$ BEGIN FOR n IN 1..20000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$'
	pay
	pay
}

pay() {
	admin -c "SELECT count(pgq.insert_event('payouts', 'pay', n::text)) FROM generate_series(1, 100) n" -c "SELECT pgq.force_tick('payouts')" -c "SELECT pgq.ticker('payouts')"
	synced
	batch=$(admin -c "SELECT pgq.next_batch('payouts', 'bank')")
	expect 100 "SELECT count(*) FROM pgq.get_batch_events($batch)" -U postgres
	admin -c "SELECT pgq.finish_batch($batch)" -c "SELECT pgq.maint_rotate_tables_step1('payouts')" -c 'SELECT pgq.maint_rotate_tables_step2()'
}
