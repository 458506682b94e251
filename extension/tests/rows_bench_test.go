package extension_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const rowsBenchShards, rowsBenchAccounts = 40, 25000

// rowsStartBank gives the tables of one node of the payments workload.
func rowsStartBank(b *testing.B, side string) *rowsServer {
	s := rowsStart(b, side, "shared_buffers = 1GB", "max_wal_size = 8GB")
	for shard := range rowsBenchShards {
		s.define(fmt.Sprintf(`
			CREATE TABLE accounts%[1]d (id bigint PRIMARY KEY, balance bigint, holder text) WITH (fillfactor = 90);
			INSERT INTO accounts%[1]d SELECT i, 0, repeat('h', 60) FROM generate_series(0, %[2]d) i;
			CREATE TABLE ledger%[1]d (id bigint PRIMARY KEY, account bigint, amount bigint, at timestamptz, memo text);
			CREATE INDEX ON ledger%[1]d (account)`, shard, rowsBenchAccounts-1))
	}
	s.run(`VACUUM ANALYZE`)
	return s
}

// rowsBank makes batches of transfers, each of two updates and an insert.
type rowsBank struct {
	*rowsServer
	ids      []int64
	balances [rowsBenchShards][rowsBenchAccounts]int
	u, next  int
}

func rowsOpenBank(b *testing.B) *rowsBank {
	bank := &rowsBank{rowsServer: rowsStartBank(b, "standby")}
	for shard := range rowsBenchShards {
		bank.ids = append(bank.ids, bank.id(fmt.Sprint("accounts", shard)), bank.id(fmt.Sprint("ledger", shard)))
	}
	return bank
}

func (bank *rowsBank) deltas(transfersPerShard int) [][]byte {
	var deltas [][]byte
	text := strings.Repeat("h", 60)
	for shard := range rowsBenchShards {
		var accounts, ledger change.Delta
		start := rand.IntN(rowsBenchAccounts)
		for n := range 2 * transfersPerShard {
			id := (start + n*7919) % rowsBenchAccounts
			balance := &bank.balances[shard][id]
			accounts = accounts.Append(change.Pair{Old: rowsImage(id, *balance, text), New: rowsImage(id, *balance+1, text)})
			*balance++
			if bank.next++; n%2 == 0 {
				ledger = ledger.Append(rowsInsert(bank.next, id, 1, "2027-01-04 09:00:00.123456+00", text))
			}
		}
		deltas = append(deltas, accounts, ledger)
	}
	return deltas
}

func (bank *rowsBank) applyAll(deltas [][]byte) {
	bank.u += 10
	bank.run(`SELECT tidemark.apply($1, $2, 0, $3, $4)`, bank.term, bank.u, bank.ids, deltas)
}

func BenchmarkRowsApply(b *testing.B) {
	bank := rowsOpenBank(b)
	for _, transfers := range []int{1, 3, 1000} {
		b.Run(fmt.Sprint(transfers, "-transfers-a-shard"), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				deltas := bank.deltas(transfers)
				b.StartTimer()
				bank.applyAll(deltas)
			}
			b.ReportMetric(float64(3*transfers*rowsBenchShards*b.N)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}

// The history is a minute of batches 20 ms apart, at 6,000 transfers a second.
func BenchmarkRowsAt(b *testing.B) {
	bank := rowsOpenBank(b)
	bank.publish(0)
	for range 3000 {
		bank.applyAll(bank.deltas(3))
	}
	for _, query := range [][2]string{
		{"one-row", `SELECT * FROM tidemark.at(NULL::accounts7, 1) WHERE id = 5`},
		{"one-row-unplanned", `SELECT * FROM tidemark.at(NULL::accounts7, 1) WITH ORDINALITY WHERE id = 5`},
		{"sum", `SELECT sum(balance) FROM tidemark.at(NULL::accounts7, 1)`},
	} {
		b.Run(query[0], func(b *testing.B) {
			for range b.N {
				bank.run(query[1])
			}
		})
	}
}

func BenchmarkRowsDecode(b *testing.B) {
	const transfers = 200000
	s := rowsStartBank(b, "primary")
	s.run(`SELECT pg_create_logical_replication_slot(p, p) FROM unnest('{tidemark,test_decoding}'::text[]) p`)
	s.run(fmt.Sprintf(`DO $$BEGIN FOR i IN 1..%d LOOP
		UPDATE accounts0 SET balance = balance - 1 WHERE id = i %% 25000;
		UPDATE accounts1 SET balance = balance + 1 WHERE id = i %% 25000;
		INSERT INTO ledger0 VALUES (i, i, 1, clock_timestamp(), repeat('m', 60));
		COMMIT; END LOOP; END$$`, transfers))
	for _, plugin := range []string{"tidemark", "test_decoding"} {
		b.Run(plugin, func(b *testing.B) {
			for range b.N {
				s.run(`SELECT count(*) FROM pg_logical_slot_peek_binary_changes($1, NULL, NULL)`, plugin)
			}
			b.ReportMetric(float64(transfers*b.N)/b.Elapsed().Seconds(), "txn/s")
		})
	}
	b.Run("tidemark-over-a-socket", func(b *testing.B) {
		for range b.N {
			b.StopTimer()
			s.run(`SELECT pg_copy_logical_replication_slot('tidemark', 'slot')`)
			b.StartTimer()
			ctx, stop := context.WithCancel(b.Context())
			messages := rowsStream(ctx, s)
			for seen := 0; seen < 3*transfers; {
				for _, r := range <-messages {
					if r.Kind == change.KindRow {
						seen++
					}
				}
			}
			b.StopTimer()
			stop()
			pgtest.Eventually(b, "the slot is free", func() bool { return s.try(`SELECT pg_drop_replication_slot('slot')`) == nil })
		}
		b.ReportMetric(float64(transfers*b.N)/b.Elapsed().Seconds(), "txn/s")
	})
}
