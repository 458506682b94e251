# pg_partman: partitions that are made ahead, filled from the default one, and dropped when they expire.
first() {
	admin <<-'END'
		CREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman;
		CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY, at timestamptz NOT NULL, body jsonb) PARTITION BY RANGE (at);
		CREATE INDEX ON events (at);
		SELECT partman.create_parent('public.events', 'at', 'native', 'daily');
		UPDATE partman.part_config SET retention = '6 days', retention_keep_table = false, infinite_time_partitions = true;
	END
	again
}

again() {
	admin -c "INSERT INTO events (at, body) SELECT now() - n * interval '1 hour', to_jsonb(n) FROM generate_series(0, 240) n"
	synced
	admin -c "CALL partman.partition_data_proc('public.events', p_wait := 0, p_quiet := true)"
	synced
	admin -c 'UPDATE partman.part_config SET premake = premake + 1' -c 'CALL partman.run_maintenance_proc()'
	expect 0 "SELECT count(*) FROM events WHERE at < now() - interval '8 days'" -U postgres
}
