package verify

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A round is the tables that are read in one scan. It is kept short, because a restart or a rewrite costs all of it.
const (
	roundTables = 200
	// maxScanTables bounds what a twin may ask for, since each table takes a checksum's 2 KiB of memory.
	maxScanTables = 10 * roundTables
	roundRows     = 4 << 20
)

// audit is one check of one standby node, by its agent.
type audit struct {
	Env
	config   *config.Config
	role     fleet.Role
	patience time.Duration // for which one step may go on failing
	meter    meter
	found    []Mismatch
	// uncompared says why the schemas could not be compared, if they were to be.
	uncompared string
	// comparedSchemas says that a comparison of the schemas and roles has ended. Nothing else takes back a finding about those.
	comparedSchemas bool
	// definitions are those of the last comparison with the primary.
	definitions map[change.TableID]change.Definition
	// hasLastWord says that no other scan will confirm what this one finds.
	hasLastWord bool
	// progress is nil except in the background.
	progress *progress

	quarantine *quarantine
}

// aside gives an audit whose findings and counts are not part of this one's.
func (a *audit) aside() *audit {
	return &audit{Env: a.Env, config: a.config, role: a.role, patience: a.patience, meter: meter{bytesPerSecond: a.meter.bytesPerSecond}, quarantine: a.quarantine}
}

func (a *audit) report(m Mismatch) {
	if m.Node = a.Server.Node; !slices.ContainsFunc(a.found, func(f Mismatch) bool {
		return f.Shard == m.Shard && f.Table == m.Table && f.Object == m.Object && f.In == m.In && f.First == m.First
	}) {
		a.found = append(a.found, m)
	}
}

// persist repeats a step until it succeeds. Steps only read, so a restart or a schema change costs one step.
func (a *audit) persist(ctx context.Context, step func() error) error {
	var giveUp time.Time
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		err := step()
		if giveUp.IsZero() {
			giveUp = time.Now().Add(a.patience)
		}
		if err == nil || problem.Has(err, problem.Corrupt) || problem.Has(err, problem.NoSuchPoint) || !time.Now().Before(giveUp) {
			return err
		}
		if supervise.Pause(ctx, pause) != nil {
			return err
		}
	}
}

// inParts reads each of the tables once: all together if it can, and else in parts. Schema changes that never pause may
// always want one of many tables, so a part that gives way is cut down, if need be to one table. What has been read is
// kept, and patience starts anew with each part. then, if set, follows each read that succeeds, and is not repeated.
func (a *audit) inParts(ctx context.Context, tables []int64, read, then func(part []int64) error) error {
	for size := len(tables); len(tables) > 0; size = min(2*size, len(tables)) {
		err := a.persist(ctx, func() error {
			for {
				err := read(tables[:size])
				gaveWay := problem.Has(err, Interrupted) || problem.Has(err, Overtaken)
				// A reader that the applier has ended sees only a broken connection.
				if err == nil || size == 1 || !gaveWay && problem.From(err) != nil {
					return err
				}
				if size = max(size/4, 1); !gaveWay {
					return err
				}
			}
		})
		if err == nil && then != nil {
			err = then(tables[:size])
		}
		if err != nil {
			return err
		}
		tables = tables[size:]
	}
	return nil
}

// connected runs a step on a connection of its own.
func (a *audit) connected(ctx context.Context, step func(*pgx.Conn) error) error {
	return a.persist(ctx, func() error {
		conn, err := database.Connect(ctx, a.Server, "verify")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		return step(conn)
	})
}

// contentsAt is history.ContentsAtPoint, except that a batch that is yet to show is worth waiting for. One that changes the
// schema is published a moment before it is committed.
func contentsAt(ctx context.Context, q database.Querier, u fleet.Timestamp) (history.Contents, error) {
	var sealed bool
	if err := q.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM tidemark.batches) OR EXISTS (SELECT FROM tidemark.batches WHERE u >= $1)`, int64(u)).
		Scan(&sealed); err != nil {
		return history.Contents{}, err
	}
	if !sealed {
		return history.Contents{}, problem.New(problem.Unreachable, "could not read at U = %v: the node has not committed that batch", u).
			WithHint(`"tidemark status" says what it is waiting for.`)
	}
	return history.ContentsAtPoint(ctx, q, u)
}

// check does what the request asks. It gives the node's digest at the point and the number of tables, and leaves its
// findings in a.found.
func (a *audit) check(ctx context.Context, request *wire.CheckRequest) (digest fleet.Digest, tables int, err error) {
	point := request.Point.Value()
	var contents history.Contents
	err = a.connected(ctx, func(conn *pgx.Conn) (err error) {
		if contents, err = contentsAt(ctx, conn, point.U); err == nil {
			err = a.checkMarkers(ctx, conn)
		}
		return err
	})
	if err == nil {
		digest = contents.Digest()
	}
	unexplained := false // whether a table reads wrongly although its rows are right
	for _, round := range rounds(contents, request.Shard) {
		tables += len(round)
		if err == nil && request.Read {
			err = a.inParts(ctx, round, func(part []int64) error { return a.checkRead(ctx, part, contents, point) }, nil)
		}
		if err == nil && request.Read {
			var damaged []int64
			wrong := a.foundIn(round)
			damaged, err = a.judge(ctx, round, wrong)
			unexplained = unexplained || len(damaged) < len(wrong)
		}
		if err == nil && request.Deep {
			err = a.checkStored(ctx, a.unverified(round))
		}
	}
	if err == nil && request.Deep {
		err = a.connected(ctx, func(conn *pgx.Conn) error { return a.checkHistory(ctx, conn, request.Shard) })
	} else if quietly := a.aside(); err == nil && unexplained {
		err = a.connected(ctx, func(conn *pgx.Conn) error { return quietly.checkHistory(ctx, conn, request.Shard) })
	}
	if err == nil && request.Deep {
		err = a.checkSetAside(ctx, request.Shard)
	}
	if err == nil && (request.Schemas || request.Deep && request.Shard == "") {
		err = a.checkSchemas(ctx)
	}
	if p := problem.From(err); p != nil && p.Code == problem.Corrupt {
		a.report(Mismatch{In: InRecords, Detail: err.Error()})
		err = nil
	}
	return digest, tables, err
}

// foundIn gives those of the tables that have a finding about the standby.
func (a *audit) foundIn(tables []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(tables), func(id int64) bool {
		return !slices.ContainsFunc(a.found, func(m Mismatch) bool { return int64(m.TableID) == id && m.In != InPrimary })
	})
}

// rounds divides the tables.
func rounds(contents history.Contents, shard string) (rounds [][]int64) {
	var room int64
	for _, id := range slices.Sorted(maps.Keys(contents.Definitions)) {
		if d := contents.Definitions[id]; !d.IsTable() || shard != "" && d.Schema != shard {
			continue
		}
		rows := contents.Tables[id].Rows
		if len(rounds) == 0 || rows > room || len(rounds[len(rounds)-1]) == roundTables {
			rounds, room = append(rounds, nil), roundRows
		}
		rounds[len(rounds)-1], room = append(rounds[len(rounds)-1], int64(id)), room-rows
	}
	return rounds
}

// recorded is the digest that a table should have.
func recorded(contents history.Contents, id change.TableID) fleet.Digest {
	return cmp.Or(contents.Tables[id].Digest, new(checksum.Sum).Digest())
}

// isDamage tells the server's complaints about stored bytes from failures that may pass.
func isDamage(err error) bool {
	code := database.ServerError(err).Code
	return code == database.RowDiverged || len(code) == 5 && (code[:2] == "22" || code[:2] == "XX")
}

// checkDefinitions makes sure that each identity still goes by its recorded names, unless the schema has been changed
// since u, which it reports.
func (a *audit) checkDefinitions(ctx context.Context, r *reader, tables []int64, contents history.Contents, u fleet.Timestamp) (migrated bool, err error) {
	if err := r.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.history WHERE u > $1 AND table_id = 0)`, int64(u)).Scan(&migrated); err != nil || migrated {
		return migrated, err
	}
	// From the catalog as the snapshot sees it: renaming a schema locks no table.
	var id int64
	var schema, name string
	var columns map[change.ColumnID]string
	rows, _ := r.Query(ctx, `
		SELECT id, coalesce(nspname, ''), coalesce(relname, ''), (
			SELECT jsonb_object_agg(coalesce(column_ids[attnum], 0), attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
		FROM unnest($1::bigint[]) id LEFT JOIN tidemark.tables USING (id) LEFT JOIN pg_class c ON c.oid = relid LEFT JOIN pg_namespace n ON n.oid = relnamespace`, tables)
	_, err = pgx.ForEachRow(rows, []any{&id, &schema, &name, &columns}, func() error {
		d, defined := contents.Definitions[change.TableID(id)]
		if defined && (d.Schema != schema || d.Name != name || !maps.Equal(columns, columnNames(d))) {
			a.report(inTable(d, InSchema, "On the standby it is missing, or has another name or other columns."))
		}
		columns = nil
		return nil
	})
	return false, err
}

func columnNames(d change.Definition) map[change.ColumnID]string {
	names := map[change.ColumnID]string{}
	for _, column := range d.Columns {
		names[column.ID] = column.Name
	}
	return names
}
