# periods: SQL's system versioning, made of event triggers, history tables and views.
first() {
	admin -c 'CREATE EXTENSION periods CASCADE' -c 'CREATE TABLE fees (id int PRIMARY KEY, cents int)' \
		-c "SELECT periods.add_system_time_period('fees')" -c "SELECT periods.add_system_versioning('fees')" -c 'INSERT INTO fees VALUES (1, 0)'
	synced
	admin -c 'CREATE TABLE rates (id int, since date, until date)' -c "SELECT periods.add_period('rates', 'valid', 'since', 'until')" \
		-c "SELECT periods.add_unique_key('rates', '{id}', 'valid')" -c 'ALTER TABLE rates RENAME since TO starts'
	again
}

again() {
	admin -c 'UPDATE fees SET cents = cents + 1'
	expect t 'SELECT count(*) = (SELECT cents FROM fees) FROM fees_history' -U postgres
	synced
	admin -c 'CREATE TABLE passing (id int, a date, b date)' -c "SELECT periods.add_period('passing', 'p', 'a', 'b')"
	synced
	# Its event trigger may not forget the table in the middle of the DROP, so the period goes first.
	admin -c 'ALTER TABLE passing RENAME TO passed' -c "SELECT periods.drop_period('passed', 'p')" -c 'DROP TABLE passed'
}
