package oracle

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// withoutPresentTypes gives another source for the same rows, if at() has refused a table because a column has since been
// narrowed. It is documented to, even if that column is not asked for. No other refusal is excused, and this one only
// for accounts that had a column which a migration added.
func withoutPresentTypes(table string, err error) (from string, ok bool) {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || refusal.Code != "55000" || !strings.HasPrefix(refusal.Detail, "A column's type has changed since") {
		return "", false
	}
	_, d, ok := strings.Cut(refusal.Message, " at D = ")
	// The rows of a table that was never migrated are all left out, and so are reported as missing.
	return fmt.Sprintf(`tidemark.rows_at('%s', %s) r, jsonb_to_record(r) AS t (id bigint, balance bigint, holder text)
		WHERE r - 'id' - 'balance' - 'holder' <> '{}'`, table, d), ok && strings.HasSuffix(table, ".accounts")
}
