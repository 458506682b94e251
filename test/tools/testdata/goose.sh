# goose: migrations in and out of transactions, a partitioned table, and a concurrent detach.
first() {
	cat >1_settlements.sql <<-'END'
		-- +goose Up
		CREATE TABLE settlements (id bigint GENERATED ALWAYS AS IDENTITY, day date, cents bigint, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
		CREATE TABLE settlements_2025 PARTITION OF settlements FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
		CREATE TABLE settlements_2026 PARTITION OF settlements FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
		INSERT INTO settlements (day, cents) SELECT date '2025-01-01' + n, n FROM generate_series(0, 700) n;
	END
	cat >2_detach.sql <<-'END'
		-- +goose NO TRANSACTION
		-- +goose Up
		ALTER TABLE settlements DETACH PARTITION settlements_2025 CONCURRENTLY;
		CREATE INDEX CONCURRENTLY by_cents ON settlements_2026 (cents);
		-- +goose Down
		DROP INDEX CONCURRENTLY by_cents;
		ALTER TABLE settlements ATTACH PARTITION settlements_2025 FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
	END
	"$TOOLS/gotools" goose up-by-one
	synced
	"$TOOLS/gotools" goose up
	again
}

again() {
	app -c "INSERT INTO settlements (day, cents) VALUES ('2026-06-01', 1)"
	synced
	"$TOOLS/gotools" goose redo
}
