package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// ChangeID is the name by which an operator refers to a logged schema change. It is the same at every try.
func ChangeID(committed fleet.Timestamp, change []byte) string {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(committed)), change...))
	return hex.EncodeToString(sum[:6])
}

// FailedChange is a schema change that a standby node could not replay.
type FailedChange struct {
	ID         string          `json:"id"`
	Committed  fleet.Timestamp `json:"committed"`
	Role       string          `json:"role"`
	Statements []string        `json:"statements"`
	// Error is that of the last try. It is empty if there has been none since the replacement was given.
	Error string `json:"error"`
	// Replacement is nil if none was given, and empty if the change is to be skipped.
	Replacement []string `json:"replacement"`
	// Passed says that the node has since applied a batch that holds the change, so nothing can take its place any more.
	Passed bool `json:"passed"`
}

// FailedChanges lists them in the order of their commits.
func FailedChanges(ctx context.Context, q database.Querier) ([]FailedChange, error) {
	rows, _ := q.Query(ctx, `
		SELECT id, commit_ts, role, statements, coalesce(error, ''), replacement, commit_ts <= coalesce((SELECT max(u) FROM tidemark.batches), 0)
		FROM tidemark.failed_changes ORDER BY commit_ts, replaced_at NULLS LAST`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[FailedChange])
}

// Replace gives the statements that the node is to run in place of a failed change, as the given role or else the original one.
// With none, it skips the change.
func Replace(ctx context.Context, q database.Querier, id string, statements []string, role, operator string) error {
	_, err := q.Exec(ctx, `
		UPDATE tidemark.failed_changes
		SET error = NULL, replacement = $2, replaced_as = nullif($3, ''), replaced_by = $4, replaced_at = clock_timestamp() WHERE id = $1`,
		id, append([]string{}, statements...), role, operator)
	return err
}

// Replacements gives the changes that have a replacement, and when each was given.
func Replacements(ctx context.Context, q database.Querier) (map[string]*time.Time, error) {
	given := map[string]*time.Time{}
	var id string
	var at time.Time
	rows, _ := q.Query(ctx, `SELECT id, replaced_at FROM tidemark.failed_changes WHERE replacement IS NOT NULL`)
	_, err := pgx.ForEachRow(rows, []any{&id, &at}, func() error {
		given[id] = new(at)
		return nil
	})
	return given, err
}
