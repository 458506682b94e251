// The load of record-check that goes through the Go package. Its transfers are noted as those of transfers.py are, and what only the package
// promises (order, types, fresh reads, a shard that moves) as "go" lines. Arguments: LAB OUT START NODES PAUSE_S PROTECTED. It ends with its input.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"
)

type object = map[string]any

var (
	start   float64
	out     *json.Encoder
	writing sync.Mutex
	stopped atomic.Bool
	nodes   int
)

func now() float64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return start + float64(t.Nano())/1e9
}

func note(what string, o object) {
	o["what"], o["at"], o["step"] = what, now(), float64(time.Now().UnixNano())/1e9-now()
	writing.Lock()
	defer writing.Unlock()
	_ = out.Encode(o)
}

func check(promise string, ok bool, format string, args ...any) {
	o := object{"promise": promise, "ok": ok}
	if !ok {
		o["why"] = fmt.Sprintf(format, args...)
	}
	note("go", o)
}

func books(n int) string { return fmt.Sprintf("shard_1%03d", n) }
func pause(s float64)    { time.Sleep(time.Duration(rand.ExpFloat64() * s * 1e9)) }

type committer interface {
	Commit(context.Context, ...client.Part) (client.Receipt, error)
	Transact(context.Context, []string, pgx.TxOptions, func(client.Tx) error) (client.Receipt, error)
}

func transfer(c *client.Client, key int64, protected bool) {
	chosen := rand.Perm(nodes)[:1+rand.IntN(2)*rand.IntN(nodes)]
	home := chosen[0]
	slices.Sort(chosen)
	form := []string{"commit", "commit", "commit", "transact", "batch", "serializable", "deadline", "timeout"}[rand.IntN(8)]
	w := object{"key": key, "form": "go-" + form, "began": now(), "sent": now()}
	var through committer = c
	if protected {
		through, w["max_loss"] = c.WithMaxLoss(0), 0
	}
	ids, amounts, told, sum := map[int][]int32{}, map[int][]int32{}, map[int]*string{}, int32(0)
	for _, n := range chosen {
		ids[n], told[n] = []int32{rand.Int32N(12), 12 + rand.Int32N(12)}, new(string)
		amounts[n] = []int32{rand.Int32N(199) - 99, rand.Int32N(199) - 99}
		sum += amounts[n][0] + amounts[n][1]
	}
	amounts[home][0] -= sum
	limit, setting := 50*time.Second, "SET LOCAL lock_timeout = '2s'"
	if form == "deadline" {
		limit = time.Duration(rand.ExpFloat64() * 15e6)
	} else if form == "timeout" {
		setting = fmt.Sprintf("SET LOCAL statement_timeout = %d", 1+rand.IntN(8))
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	sql := func(n int) string { return "SELECT " + books(n) + ".book($1, $2, $3)" }
	batch := func(n int) *pgx.Batch {
		b := &pgx.Batch{}
		b.Queue(setting)
		b.Queue(sql(n), key, ids[n], amounts[n]).QueryRow(func(row pgx.Row) error { return row.Scan(told[n]) })
		return b
	}
	before := c.Clock()
	var r client.Receipt
	var err error
	if form == "commit" || form == "deadline" || form == "timeout" {
		parts := []client.Part{{Shard: books(home), Batch: &pgx.Batch{}}}
		for _, n := range chosen {
			parts = append(parts, client.Part{Shard: books(n), Batch: batch(n)})
		}
		r, err = through.Commit(ctx, parts...)
	} else {
		shards, options := []string{books(home)}, pgx.TxOptions{}
		for _, n := range chosen {
			shards = append(shards, books(n))
		}
		if form == "serializable" {
			options.IsoLevel = pgx.Serializable
		}
		r, err = through.Transact(ctx, shards, options, func(tx client.Tx) error {
			for _, n := range chosen {
				var err error
				if q := tx.On(books(n)); form == "batch" {
					err = q.SendBatch(ctx, batch(n)).Close()
				} else if _, err = q.Exec(ctx, setting); err == nil {
					err = q.QueryRow(ctx, sql(n), key, ids[n], amounts[n]).Scan(told[n])
				}
				if err != nil {
					return err
				}
			}
			w["sent"] = now()
			return nil
		})
	}
	w["outcome"], w["home"] = map[client.Outcome]string{client.Committed: "acked", client.Refused: "refused", client.Unknown: "unknown"}[r.Outcome], r.Server
	parts := object{}
	for _, n := range chosen {
		p := object{"server": fmt.Sprintf("%s-n%d-a", r.Cluster, n)}
		if n == home {
			p["server"] = r.Server
		}
		var said []any
		if r.Outcome == client.Committed && json.Unmarshal([]byte(*told[n]), &said) == nil {
			p["epoch"], p["xid"], p["rows"] = said[0], said[1], said[2:]
		}
		parts[fmt.Sprint("n", n)] = p
	}
	w["parts"] = parts
	if err != nil {
		w["error"] = err.Error()
		check("S3", errors.Is(err, client.ErrRefused) == (r.Outcome == client.Refused), "the outcome %v came with %v", r.Outcome, err)
		time.Sleep(20 * time.Millisecond)
	}
	if r.Outcome == client.Committed {
		w["acked"], w["ts"], w["unprotected"] = now(), r.Timestamp, r.Unprotected
		check("S6", r.Timestamp > before && c.Clock() >= r.Timestamp && err == nil, "%d got %d, after the clock %d: %v", key, r.Timestamp, before, err)
	}
	note("transfer", w)
}

// glance reads the hottest accounts as clients.py does.
func glance(c *client.Client) {
	n, began := rand.IntN(nodes), now()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	var rows any
	sql := "SELECT json_agg(json_build_array(id, ver, last)) FROM " + books(n) + ".accounts WHERE id < 3"
	b := &pgx.Batch{}
	b.Queue(sql).QueryRow(func(row pgx.Row) error { return row.Scan(&rows) })
	var r client.Receipt
	var err error
	if rand.IntN(2) == 0 {
		r, err = c.Commit(ctx, client.Part{Shard: books(n), Batch: b})
	} else {
		r, err = c.Transact(ctx, []string{books(n)}, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(tx client.Tx) error { return tx.On(books(n)).SendBatch(ctx, b).Close() })
	}
	if err == nil {
		note("glance", object{"server": r.Server, "node": r.Node, "form": "go", "began": began, "rows": rows, "replica": false})
	}
}

// typed stores a fraction in a column whose type changes, and reads the roving shard.
func typed(c *client.Client) {
	s := books(rand.IntN(nodes))
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	b := &pgx.Batch{}
	b.Queue("SET LOCAL lock_timeout = '2s'")
	var stored, kind string
	switch rand.IntN(40) {
	case 0:
		defer note("maintenance", object{"sql": "ALTER TABLE typed", "done": []string{}})
		b.Queue("ALTER TABLE " + s + ".typed ALTER v TYPE " + []string{"int", "numeric", "float4", "float8"}[rand.IntN(4)])
	case 1, 2, 3, 4:
		var count int
		s = "shard_8000"
		b.Queue("SELECT count(*) FROM shard_8000.coins WHERE id >= $1", 0).QueryRow(func(row pgx.Row) error { return row.Scan(&count) })
		if _, err := c.Commit(ctx, client.Part{Shard: s, Batch: b}); err == nil {
			check("L11", count == 10, "the shard that moves has %d rows", count)
		}
		return
	default:
		b.Queue("UPDATE "+s+".typed SET v = $1 RETURNING v::text, pg_typeof(v)::text", 1234.56789).QueryRow(func(row pgx.Row) error { return row.Scan(&stored, &kind) })
	}
	if _, err := c.Commit(ctx, client.Part{Shard: s, Batch: b}); err == nil && (kind == "numeric" || kind == "double precision") {
		check("S25", stored == "1234.56789", "%s was stored in a column of %s", stored, kind)
	}
}

func main() {
	var lab struct {
		Servers []client.Server
	}
	text, _ := os.ReadFile(os.Args[1] + "/lab.json")
	_ = json.Unmarshal(text, &lab)
	file, _ := os.Create(os.Args[2])
	out = json.NewEncoder(file)
	start, _ = strconv.ParseFloat(os.Args[3], 64)
	nodes, _ = strconv.Atoi(os.Args[4])
	gap, _ := strconv.ParseFloat(os.Args[5], 64)
	protected, _ := strconv.Atoi(os.Args[6])
	servers := slices.DeleteFunc(lab.Servers, func(s client.Server) bool { n, _ := strconv.Atoi(s.Node[1:]); return n >= nodes })
	var clients []*client.Client
	for i := range 3 {
		own := slices.Clone(servers)
		for j := range own {
			own[j].Conninfo += []string{"", "", " default_query_exec_mode=exec"}[i]
		}
		c, err := client.New(client.Config{Servers: own, Connections: 4, Warm: i % 2 * 2, Patience: 15 * time.Second})
		if err != nil {
			panic(err)
		}
		clients = append(clients, c)
	}
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			for key := int64(101+i) * 1e9; !stopped.Load(); key++ {
				pause(gap)
				transfer(clients[i%3], key, i < protected)
			}
		})
	}
	for _, c := range clients {
		for _, work := range []func(*client.Client){glance, typed} {
			all.Go(func() {
				for !stopped.Load() {
					pause(0.15)
					work(c)
				}
			})
		}
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	stopped.Store(true)
	all.Wait()
}
