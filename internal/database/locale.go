package database

import (
	"context"
	"regexp"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Locale is a database's encoding and locale, as the options of CREATE DATABASE that make another like it.
//
// A node's rows may go only into a database with the same. In another, equal bytes are other text or sort otherwise, so rows lie in
// the wrong partitions and checks mean something else, and no checksum shows that.
type Locale string

// LocaleSQL gives the Locale of the current database. The columns for ICU are read by name from JSON, since they vary by version.
const LocaleSQL = `(
    SELECT concat_ws(' ', format('ENCODING %L LC_COLLATE %L LC_CTYPE %L', pg_encoding_to_char(encoding), datcollate, datctype),
        CASE j->>'datlocprovider'
            WHEN 'i' THEN format('LOCALE_PROVIDER icu ICU_LOCALE %L', coalesce(j->>'daticulocale', j->>'datlocale'))
            WHEN 'b' THEN format('LOCALE_PROVIDER builtin BUILTIN_LOCALE %L', j->>'datlocale')
            ELSE 'LOCALE_PROVIDER libc' END,
        'ICU_RULES ' || quote_literal(j->>'daticurules'))
    FROM pg_database d, to_jsonb(d) j WHERE datname = current_database())`

// ReadLocale asks a database for its Locale.
func ReadLocale(ctx context.Context, q Querier) (l Locale, err error) {
	err = q.QueryRow(ctx, `SELECT `+LocaleSQL).Scan(&l)
	return l, err
}

// codeset is the part of a locale's name that the C library reads loosely: en_US.UTF-8 is en_US.utf8.
var codeset = regexp.MustCompile(`\.[\w-]+`)

// Equals reports whether two databases store and compare text alike.
func (l Locale) Equals(other Locale) bool { return l.plain() == other.plain() }

func (l Locale) plain() string {
	return codeset.ReplaceAllStringFunc(strings.ReplaceAll(string(l), "'POSIX'", "'C'"), func(name string) string {
		return strings.ToLower(strings.ReplaceAll(name, "-", ""))
	})
}

// RequireLocale refuses a server that is about to be given the rows of a database with the wanted Locale, unless it has the same.
func RequireLocale(ctx context.Context, q Querier, server fleet.ServerName, wanted Locale) error {
	has, err := ReadLocale(ctx, q)
	if err != nil || has.Equals(wanted) {
		return err
	}
	return problem.New(problem.Refused, "cannot fill server %q: its database has another encoding or locale than the node's", server).
		WithDetail("It has %s.", has).WithHint("Make it anew: CREATE DATABASE ... TEMPLATE template0 %s;", wanted)
}
