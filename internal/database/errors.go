package database

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// The SQLSTATEs of the extension.
const (
	StaleTerm    = "TM001"
	RowDiverged  = "TM002"
	SlotAhead    = "TM003"
	BrokenStream = "TM004"
)

// ServerError finds the server's own error in err's chain. If there is none, all its fields are empty.
func ServerError(err error) *pgconn.PgError {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e
	}
	return &pgconn.PgError{}
}
