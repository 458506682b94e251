package extension_test

import "testing"

// rowsScanned gives how many rows of the application's tables the standby's applier has read by scans.
func (w *schemaTwins) rowsScanned() string {
	w.t.Helper()
	w.exec(w.applier, `SELECT pg_stat_force_next_flush()`)
	return w.text(w.applier, `SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_user_tables WHERE schemaname = 's'`)
}

// replicatesUnread is replicates, for statements that must read no row on the standby.
func (w *schemaTwins) replicatesUnread(statements ...string) {
	w.t.Helper()
	w.exec(w.reader, `SELECT pg_stat_force_next_flush()`)
	before := w.rowsScanned()
	w.exec(w.app, statements...)
	w.ship()
	if after := w.rowsScanned(); after != before {
		w.t.Errorf("%v: the rows that the standby has read went from %s to %s", statements, before, after)
	}
	w.compare()
}

func TestALargeTableIsValidatedOnThePrimaryAlone(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.applier, `SET tidemark.small_table_size = '16kB'`)
	w.replicates(`CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 600);
		CREATE TABLE payments AS SELECT id, id AS account, 1 AS month, 'x'::varchar(5) AS note FROM accounts;
		CREATE UNIQUE INDEX payments_key ON payments (id); ALTER TABLE payments ADD CHECK (note <> '');
		CREATE TABLE events (account int REFERENCES accounts, month int) PARTITION BY LIST (month);
		CREATE TABLE other PARTITION OF events DEFAULT; INSERT INTO events SELECT id, 0 FROM accounts;
		CREATE TABLE january AS SELECT account, month FROM payments;
		CREATE TABLE march (LIKE events) PARTITION BY HASH (account); CREATE TABLE whole PARTITION OF march FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		INSERT INTO march SELECT id, 3 FROM accounts`)
	for _, sql := range []string{
		`ALTER TABLE payments ALTER account SET NOT NULL`,
		`ALTER TABLE payments ADD PRIMARY KEY USING INDEX payments_key`,
		`ALTER TABLE payments ADD FOREIGN KEY (id) REFERENCES accounts`,
		`ALTER TABLE payments ADD CONSTRAINT known FOREIGN KEY (account) REFERENCES accounts NOT VALID; ALTER TABLE payments VALIDATE CONSTRAINT known`,
		`ALTER TABLE payments ALTER note TYPE varchar(10)`,
		`ALTER TABLE events ATTACH PARTITION january FOR VALUES IN (1)`,
		`CREATE TABLE february PARTITION OF events FOR VALUES IN (2)`,
		`ALTER TABLE events ATTACH PARTITION march FOR VALUES IN (3)`,
		`ALTER TABLE events ALTER month SET NOT NULL`,
	} {
		w.replicatesUnread(sql)
	}
	w.replicates(`ALTER TABLE payments ADD CHECK (id <= account), ADD CONSTRAINT payments_tableoid_check CHECK (true), ALTER note SET NOT NULL, ALTER month TYPE bigint`)
}
