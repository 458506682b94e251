package extension_test

import (
	"fmt"
	"testing"
)

func TestASessionUsesNoCachedValueOfAnEarlierReign(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitExpect(t, admin, `ALTER SEQUENCE q CACHE 20; CREATE TABLE ids (id int GENERATED ALWAYS AS IDENTITY (CACHE 20)); GRANT ALL ON ids TO app`, "")
	const insert = `INSERT INTO ids DEFAULT VALUES RETURNING id`
	commitExpect(t, app, `SELECT nextval('q')`, "1", insert, "1", `SELECT nextval('q')`, "2")
	s.Exec(`SET tidemark.internal = on; SELECT tidemark.take_side('standby', 2)`)
	s.Exec(`SET tidemark.internal = on; SELECT setval('q', 500), setval('ids_id_seq', 700), tidemark.take_side('primary', 3)`)
	s.Exec(fmt.Sprintf(commitGrant, 3, 600_000))
	commitExpect(t, app, insert, "701", `SELECT nextval('q')`, "501")
}

func TestARestartOrADropKeepsTheFormerPosition(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(`SELECT pg_create_logical_replication_slot('tidemark', 'pgoutput')`)
	const kept = `SELECT coalesce(string_agg(value::text, ' ' ORDER BY clock), '') FROM tidemark.former_positions`
	commitExpect(t, admin,
		`CREATE TABLE p (id int GENERATED ALWAYS AS IDENTITY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF p DEFAULT`, "",
		`SELECT setval('p_id_seq', 10)`, "10", `TRUNCATE p`, "", `ALTER SEQUENCE p_id_seq RENAME TO r`, "",
		`BEGIN; SAVEPOINT a; ALTER SEQUENCE r RESTART; ROLLBACK TO a; COMMIT`, "", `BEGIN; DROP TABLE p; ROLLBACK`, "", kept, "",
		`TRUNCATE p RESTART IDENTITY`, "", kept, "10",
		`SELECT setval('r', 20)`, "20", `ALTER TABLE p ALTER id RESTART WITH 5`, "", kept, "10 20",
		`SELECT setval('r', 30)`, "30", `DROP TABLE p`, "", kept, "10 20 30",
		// Once the slot has passed a position, the next one takes its place.
		`SELECT slot_name FROM pg_replication_slot_advance('tidemark', pg_current_wal_insert_lsn())`, "tidemark",
		`CREATE SEQUENCE last; SELECT setval('last', 40)`, "40", `DROP SEQUENCE last`, "", kept, "40")
}
