package schema

import (
	"bytes"
	"context"
	"errors"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// DumpFailed is the code for a schema that pg_dump could not write, or that this node could not create.
const DumpFailed problem.Code = "dump_failed"

// LockPatience is how many milliseconds a dump waits for a table. Its holder may be waiting to change the schema.
const LockPatience = "2000"

// replicatedSchema is a condition on pg_namespace n.
const replicatedSchema = `
	n.nspname !~ '^pg_' AND n.nspname NOT IN ('information_schema', 'tidemark')
	AND n.nspname <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[])`

// LocalExtension is a condition on pg_extension, and on the extension's schema n.
const LocalExtension = `(extname = 'tidemark' OR n.nspname <> 'pg_catalog' AND NOT (` + replicatedSchema + `))`

// Dump runs pg_dump under the snapshot that the transaction q has exported. It gives the statements that create the replicated schemas,
// and the fingerprint that proves them. It fails unless the catalog has stood still meanwhile. purpose shows in pg_stat_activity.
func Dump(ctx context.Context, server config.Server, q database.Querier, export, purpose string) ([]*wire.CopyStep, *wire.Fingerprint, error) {
	var ownRoles []string
	if err := q.QueryRow(ctx, `SELECT ARRAY(SELECT pg_get_userbyid(tidemark.own_roles()))`).Scan(&ownRoles); err != nil {
		return nil, nil, err
	}
	before, err := takeCensus(ctx, q, ownRoles, nil)
	if err != nil {
		return nil, nil, err
	}
	steps, err := amendedSteps(ctx, server, q, export, purpose)
	// pg_dump may also fail because an index was replaced, and that is worth another attempt at once.
	if moved := before.requireUnchanged(ctx, server, purpose); err == nil || errors.Is(moved, errReindexed) {
		err = moved
	}
	return steps, before.print, err
}

func amendedSteps(ctx context.Context, server config.Server, q database.Querier, export, purpose string) ([]*wire.CopyStep, error) {
	dump, err := plainScript(ctx, server, q, export, purpose)
	if err != nil {
		return nil, err
	}
	err = dump.amend(ctx, q, keepFormulas, keepTriggerNames, keepColumnOrder, keepDepartures, reconcileParents, keepIdentityTypes, keepConstructors, keepForeignKeys,
		keepCatalog, keepListSettings, keepOrphanedChecks, keepMeanings, keepFieldNames, noteInheritedColumns, keepSwitchedTriggers, keepIndexOrder, keepMarks)
	return dump.steps, err
}

func (dump *script) amend(ctx context.Context, q database.Querier, amendments ...func(context.Context, database.Querier, *script) error) error {
	for _, amend := range amendments {
		if err := amend(ctx, q, dump); err != nil {
			return err
		}
	}
	return nil
}

// PlainDump is Dump without the statements that only steer how the objects are created.
func PlainDump(ctx context.Context, server config.Server, q database.Querier, export, purpose string) ([]*wire.CopyStep, error) {
	dump, err := plainScript(ctx, server, q, export, purpose)
	if err != nil {
		return nil, err
	}
	return dump.steps, keepListSettings(ctx, q, dump)
}

func plainScript(ctx context.Context, server config.Server, q database.Querier, export, purpose string) (*script, error) {
	var binDir string
	var excluded, localExtensions []string
	if err := q.QueryRow(ctx, `
		SELECT (SELECT setting FROM pg_config WHERE name = 'BINDIR'), (SELECT excluded_schemas FROM tidemark.node),
		       ARRAY(SELECT extname::text FROM pg_extension e JOIN pg_namespace n ON n.oid = e.extnamespace
		             WHERE `+LocalExtension+`)`).Scan(&binDir, &excluded, &localExtensions); err != nil {
		return nil, err
	}
	conninfo, password := withoutPassword(server.Conninfo)
	args := []string{"--dbname=" + conninfo, "--no-password", "--snapshot=" + export, "--schema-only", "--encoding=UTF8",
		"--lock-wait-timeout=" + LockPatience, "--verbose",
		"--no-tablespaces", "--no-table-access-method", "--no-publications", "--no-subscriptions", "--exclude-schema=tidemark"}
	for _, name := range excluded {
		args = append(args, "--exclude-schema="+pgx.Identifier{name}.Sanitize())
	}
	// The server's own pg_dump has its version. An agent in a container of its own has only the one on its path.
	program := filepath.Join(binDir, "pg_dump")
	if _, err := os.Stat(program); err != nil {
		program = "pg_dump"
	}
	dump := exec.CommandContext(ctx, program, args...)
	dump.Env = append(os.Environ(), "PGAPPNAME=tidemark "+purpose,
		"PGOPTIONS=-c tidemark.internal=on -c role=none -c pgaudit.log=none -c standard_conforming_strings=on -c TimeZone=UTC -c lc_monetary=C"+
			" -c bytea_output=hex -c quote_all_identifiers=off")
	if password != "" {
		dump.Env = append(dump.Env, "PGPASSWORD="+password)
	}
	var complaints bytes.Buffer
	dump.Stderr = &complaints
	text, err := dump.Output()
	if err != nil {
		return nil, problem.New(DumpFailed, "could not dump the schema of server %q: %w", server.Name, err).
			WithDetail("%s", withoutProgress(complaints.String())).
			WithHint("The agent needs the pg_dump of its server's version, beside the server's programs or on its path.")
	}
	// pg_dump writes a line break in a heading as a space.
	var odd oddNames
	if err := q.QueryRow(ctx, `
		SELECT ARRAY(SELECT translate(nspname, E'\n\r', '  ') FROM pg_namespace WHERE strpos(nspname, ';') > 0),
		       ARRAY(SELECT translate(rolname, E'\n\r', '  ') FROM pg_roles WHERE strpos(rolname, ';') > 0)`).Scan(&odd.schemas, &odd.roles); err != nil {
		return nil, err
	}
	split, err := splitScript(string(text), odd)
	if err == nil {
		err = keepExtensions(ctx, q, split.steps)
	}
	if err == nil {
		err = split.amend(ctx, q, quoteNotNulls, keepAccessMethods, keepMembers)
	}
	if err != nil {
		return nil, err
	}
	// Extensions are left out here. Choosing them with --extension also leaves out all else that is in no schema.
	split.steps = slices.DeleteFunc(split.steps, func(s *wire.CopyStep) bool {
		name, isAbout := strings.CutPrefix(s.Name, "EXTENSION ")
		return (s.Kind == "EXTENSION" || s.Kind == "COMMENT" && isAbout) && slices.Contains(localExtensions, strings.Trim(name, `"`))
	})
	split.steps = slices.DeleteFunc(split.steps, func(s *wire.CopyStep) bool { return s.Schema == "tidemark" && rightsOnSetAside.MatchString(s.Name) })
	split.steps, err = keepTraits(ctx, q, split.steps)
	return split, err
}

// rightsOnSetAside names the entries that a GRANT on all our tables leaves for those in which only this server has set rows aside,
// or has a shadow.
var rightsOnSetAside = regexp.MustCompile(`^tidemark\.(TABLE|COLUMN) (set_aside|shadow)_\d`)

// withoutProgress leaves out what a verbose pg_dump has said before it failed.
func withoutProgress(complaints string) string {
	const mostBytes = 2000 // if it speaks another language
	at := strings.Index(complaints, "pg_dump: error:")
	if at < 0 {
		at = max(0, len(complaints)-mostBytes)
	}
	return strings.ToValidUTF8(strings.TrimSpace(complaints[at:]), "")
}

// withoutPassword takes the password out of a conninfo, because every user of a machine can read a command line.
func withoutPassword(conninfo string) (rest, password string) {
	if settings, err := pgx.ParseConfig(conninfo); err == nil {
		password = settings.Password
	}
	if u, err := url.Parse(conninfo); err == nil && strings.HasPrefix(u.Scheme, "postgres") {
		if u.User != nil {
			u.User = url.User(u.User.Username())
		}
		u.RawQuery = strings.Join(slices.DeleteFunc(strings.Split(u.RawQuery, "&"),
			func(pair string) bool { return strings.HasPrefix(pair, "password=") }), "&")
		return u.String(), password
	}
	setting := regexp.MustCompile(`\w+\s*=\s*('(\\.|[^\\'])*'|(\\.|\S)*)`)
	return setting.ReplaceAllStringFunc(conninfo, func(pair string) string {
		if key, _, _ := strings.Cut(pair, "="); strings.TrimSpace(key) == "password" {
			return ""
		}
		return pair
	}), password
}
