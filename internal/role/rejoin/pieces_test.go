package rejoin

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startNode gives a server that has the extension, as a node and with an agent's connection.
func startNode(t *testing.T) (config.Node, *pgx.Conn) {
	t.Parallel()
	server := config.Server{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: pgtest.Start(t).Conninfo("postgres")}
	conn, err := database.Connect(t.Context(), server, "test")
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(conn) })
	return config.Node{Name: "n0", Servers: []config.Server{server}}, conn
}

// A row of the allowed size can have a JSON above PostgreSQL's 1 GB, so no stored value may grow with the row.
func TestALongChangeIsStoredInPiecesAndReportedWhole(t *testing.T) {
	node, conn := startNode(t)
	ctx, commit := t.Context(), change.Commit{Timestamp: 5, LSN: 6, XID: 7}
	body := strings.Repeat("<a>\"\\\x01ü\U0001F30A</a>", longestHeld/15)
	long := change.Image{}.AppendText(1, []byte(body))
	short := describe(8, change.Definition{}, change.Pair{New: change.Image{}.AppendText(1, []byte("paid"))})
	pgtest.Must(t, pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		s := &saver{tx: tx, reign: 2}
		pgtest.Must(t, s.noteStored(ctx, 8, commit, nil, &extent{bytes.NewReader(long), 0, int64(len(long))}))
		pgtest.Must(t, s.note(commit, short, describe(8, change.Definition{}, change.Pair{New: long})))
		return s.store(ctx)
	}))
	var longest int
	pgtest.Must(t, conn.QueryRow(ctx, `SELECT max(octet_length(change::text)) FROM tidemark.lost_writes`).Scan(&longest))
	if longest > 4*pieceBytes {
		t.Errorf("one value has %d bytes", longest)
	}

	var report bytes.Buffer
	_, err := WriteReport(ctx, &report, []config.Node{node}, 2, 2)
	pgtest.Must(t, err)
	var line struct {
		Changes []struct{ After map[string]string }
	}
	lines := json.NewDecoder(&report)
	pgtest.Must(t, lines.Decode(&line))
	if c := line.Changes; len(c) != 3 || c[0].After["#1"] != body || c[1].After["#1"] != "paid" || c[2].After["#1"] != body || lines.Decode(&line) != io.EOF {
		t.Errorf("the report does not have the three changes in one line: it has %d", len(c))
	}
}
