package schema

import (
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// SQLSTATEs.
const (
	uniqueViolation    = "23505"
	exclusionViolation = "23P01"
)

// IsConflict reports whether an error says that two rows conflict in an index.
func IsConflict(err error) bool {
	code := database.ServerError(err).Code
	return code == uniqueViolation || code == exclusionViolation
}

// RowsMayConflict reports whether a schema has a unique index or an exclusion constraint that calls an application's function.
func RowsMayConflict(schema *wire.CopySchema) bool {
	return slices.ContainsFunc(schema.Steps, func(s *wire.CopyStep) bool {
		enforces := s.Kind == "INDEX" && strings.HasPrefix(s.Sql, "CREATE UNIQUE ") || s.Kind == "CONSTRAINT" && strings.Contains(s.Sql, " EXCLUDE USING ")
		return enforces && qualifiedCall.MatchString(s.Sql)
	})
}

// RefusedStep is the error for a step that the server has refused.
type RefusedStep struct {
	step  step
	cause error
}

func (r *RefusedStep) Error() string { return r.cause.Error() }
func (r *RefusedStep) Unwrap() error { return r.cause }

// Number is the step's number in tidemark.copy_steps.
func (r *RefusedStep) Number() int { return r.step.Number }

// CallsFunction reports whether the step calls a function or an operator that is not PostgreSQL's own.
func (r *RefusedStep) CallsFunction() bool { return qualifiedCall.MatchString(r.step.SQL) }

// IndexedTable names the table whose rows the step indexes, or is empty.
func (r *RefusedStep) IndexedTable() string {
	s := r.step
	if s.Kind != "INDEX" && s.Kind != "CONSTRAINT" {
		return ""
	}
	if strings.HasPrefix(s.SQL, "LOCK ") { // see keepIndexOrder
		_, s.SQL, _ = strings.Cut(s.SQL, ";\n")
	}
	return s.table()
}
