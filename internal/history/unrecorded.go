package history

import (
	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

const countUnrecorded = ` ON CONFLICT (singleton) DO UPDATE SET times = c.times + 1`

// NoteUnrecorded belongs in every transaction that changes a standby's rows and leaves no history of that. A scan learns
// from history which rows have moved, and would otherwise count some of these twice and miss others.
func NoteUnrecorded(statements *pgx.Batch) {
	statements.Queue(`INSERT INTO tidemark.unrecorded_changes AS c (times) VALUES (1)` + countUnrecorded)
}

// noteUndo is NoteUnrecorded, if there is history above u. Most sessions start with nothing to undo.
func noteUndo(statements *pgx.Batch, u fleet.Timestamp) {
	statements.Queue(`INSERT INTO tidemark.unrecorded_changes AS c (times) SELECT 1 WHERE (SELECT max(u) FROM tidemark.history) > $1`+countUnrecorded, int64(u))
}
