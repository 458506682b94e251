package payments

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// What the workload "week" adds to a transfer. Each share is "one in so many".
const (
	documentUpdateShare = 5
	documentInsertShare = 200
	pausingClientShare  = 1000
	// clientPause is how long such a client waits after the home has committed, before it commits the other node.
	clientPause = 2 * time.Second

	smallestDocument = 4 << 10
	largestDocument  = 40 << 10
)

const (
	documentsTable  = `CREATE TABLE %s.documents (id bigint PRIMARY KEY, status bigint NOT NULL, body jsonb NOT NULL)`
	updateStatusSQL = `UPDATE %s.documents SET status = $2 WHERE id = $1`
	addDocumentSQL  = `INSERT INTO %s.documents VALUES ($1, 0, $2)`
)

// document is JSON of 4 to 40 KB. Its values are random, so it is stored out of line however it is compressed.
func (l Layout) document(id int64) string {
	random := rand.New(rand.NewPCG(l.Seed, uint64(id)))
	size := smallestDocument + random.IntN(largestDocument-smallestDocument)
	var text strings.Builder
	text.WriteString(`{"lines": [`)
	for token := make([]byte, 48); text.Len() < size; {
		for i := range token {
			token[i] = byte(random.Uint32())
		}
		fmt.Fprintf(&text, `{"cents": %d, "token": "%s"}, `, random.IntN(100_000), base64.StdEncoding.EncodeToString(token))
	}
	text.WriteString(`{}]}`)
	return text.String()
}

func (l Layout) createDocuments(ctx context.Context, tx pgx.Tx, shard int) error {
	name := ShardName(shard)
	if _, err := tx.Exec(ctx, fmt.Sprintf(documentsTable, name)); err != nil {
		return err
	}
	rows := pgx.CopyFromSlice(l.Documents, func(i int) ([]any, error) {
		return []any{int64(i), int64(0), l.document(int64(shard*l.Documents + i))}, nil
	})
	_, err := tx.CopyFrom(ctx, pgx.Identifier{name, "documents"}, []string{"id", "status", "body"}, rows)
	return err
}

// documentStatements are what a transfer does to the documents of a shard. They must be its last statements: a transfer
// that holds a document then waits for no other lock, so no deadlock can span nodes.
func (l Layout) documentStatements(shard string, t *Transfer) []Statement {
	random := rand.New(rand.NewPCG(l.Seed, uint64(t.ID)))
	var statements []Statement
	if random.IntN(documentInsertShare) == 0 {
		statements = append(statements, Statement{shard, fmt.Sprintf(addDocumentSQL, shard), []any{t.ID, l.document(t.ID)}})
	}
	if random.IntN(documentUpdateShare) == 0 {
		statements = append(statements, Statement{shard, fmt.Sprintf(updateStatusSQL, shard), []any{random.IntN(l.Documents), t.ID}})
	}
	return statements
}

// pausing is the key that marks the context of a transfer whose client pauses.
type pausing struct{}

// mayPause makes a few clients pause in the middle of a commit across nodes, as a garbage collection or a lost packet does.
func mayPause(ctx context.Context, t *Transfer) context.Context {
	if t.Cross && rand.IntN(pausingClientShare) == 0 {
		return context.WithValue(ctx, pausing{}, true)
	}
	return ctx
}

// pauseIfMarked is called just before COMMIT PREPARED.
func pauseIfMarked(ctx context.Context) {
	if ctx.Value(pausing{}) != nil {
		time.Sleep(clientPause)
	}
}

// pauser finds that moment inside the client package.
type pauser struct{}

func (pauser) TraceQueryStart(ctx context.Context, _ *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	if strings.HasPrefix(query.SQL, "COMMIT PREPARED") {
		pauseIfMarked(ctx)
	}
	return ctx
}

func (pauser) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}
