# pgaudit, set to log everything: the log has the application's statements, and none of Tidemark's own.
first() {
	admin -c 'CREATE EXTENSION pgaudit'
	app -c 'CREATE TABLE audited (n int PRIMARY KEY)'
	again
}

again() {
	app -c 'ALTER TABLE audited ADD note text' -c 'INSERT INTO audited SELECT count(*) FROM audited' -c 'ALTER TABLE audited DROP note'
	synced
	grep -q 'AUDIT: .*INSERT INTO audited' "$PRIMARY_LOG" || fail "the application's statement was not logged"
	# Each line names its session's application. The test's own sessions have no name, or are psql's, pg_dump's or the lab's.
	ours=$(grep -hE '\] (tidemark [a-z ]+ )LOG: +AUDIT|AUDIT: .*(clock_ceiling|tidemark\.(decisions|node|[a-z_]*names|tables_))' "$PRIMARY_LOG" "$STANDBY_LOG" |
		grep -vE '\] pg_dump |CREATE EXTENSION' || true)
	[ -z "$ours" ] || fail "$(wc -l <<<"$ours") lines of the audit log are Tidemark's, such as: $(shuf -n 8 <<<"$ours" | cut -c 1-250)"
}
