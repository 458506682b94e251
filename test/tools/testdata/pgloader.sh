# pgloader: a database from SQLite. It drops and creates the tables, loads them side by side, and then builds their indexes.
first() {
	sqlite3 legacy.db "CREATE TABLE banks (id INTEGER PRIMARY KEY AUTOINCREMENT, bic TEXT UNIQUE);
		CREATE TABLE statements (id INTEGER PRIMARY KEY, bank INTEGER REFERENCES banks (id), amount REAL, scan BLOB);
		CREATE INDEX by_bank ON statements (bank);
		INSERT INTO banks (bic) SELECT 'BIC' || value FROM generate_series(1, 50);
		INSERT INTO statements SELECT value, 1 + value % 50, value / 7.0, randomblob(40) FROM generate_series(1, 5000);"
	again
}

again() {
	pgloader --on-error-stop --root-dir "$PWD/" sqlite://legacy.db "$DATABASE_URL" | tee said
	if grep -E ' (ERROR|FATAL) ' said; then fail 'pgloader reported errors'; fi
	expect 5000 'SELECT count(*) FROM statements'
}
