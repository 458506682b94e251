package database_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestNoLoggingSettingPutsOurRowsOrPasswordsIntoTheServersLog(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t, "logging_collector = on", "log_destination = 'stderr,csvlog,jsonlog'", "log_filename = 'all.log'")
	s.Exec(`CREATE TABLE cards (number text PRIMARY KEY); CREATE FUNCTION store(bytea) RETURNS void LANGUAGE plpgsql AS
		$$BEGIN INSERT INTO public.cards VALUES (encode($1, 'escape')); END$$`)
	for i, settings := range [][]string{
		{"log_statement = 'all'"},
		{"log_min_duration_statement = 0"},
		{"log_min_duration_sample = 0"},
		{"log_transaction_sample_rate = 1"},
		{"log_parameter_max_length_on_error = -1", "log_error_verbosity = verbose"},
		{"log_min_messages = debug5", "log_min_error_statement = debug5", "log_statement_stats = on"},
		{"session_preload_libraries = auto_explain", "auto_explain.log_min_duration = 0", "auto_explain.log_verbose = on", "auto_explain.log_nested_statements = on"},
		{"debug_print_parse = on", "debug_print_rewritten = on", "debug_print_plan = on"},
	} {
		s.Exec(`ALTER ROLE ALL RESET ALL; ALTER ROLE ALL SET ` + strings.Join(settings, "; ALTER ROLE ALL SET "))
		conn, err := database.Connect(t.Context(), config.Server{Name: "s", Conninfo: s.Conninfo(pgserver.Superuser)}, "test")
		pgtest.Must(t, err)
		secret := fmt.Sprint("opensesame", i)
		for _, fails := range []bool{false, true} {
			_, rowErr := conn.Exec(t.Context(), `SELECT public.store($1)`, []byte(secret))
			_, roleErr := conn.Exec(t.Context(), fmt.Sprintf(`CREATE ROLE r%d PASSWORD '%s'`, i, secret))
			if (rowErr != nil) != fails || (roleErr != nil) != fails {
				t.Fatalf("with %v: %v, %v", settings, rowErr, roleErr)
			}
		}
		for _, sql := range []string{`SELECT $1::text::int`, `SELECT tidemark.probe(10, format('SELECT to_tsquery(%L)', $1 || ' x'), 0)`} {
			if _, err := conn.Exec(t.Context(), sql, secret); !strings.Contains(fmt.Sprint(err), secret) {
				t.Fatalf("with %v, %s gave %v", settings, sql, err)
			}
		}
		database.Close(conn)
		s.Exec(fmt.Sprintf(`DO $$BEGIN RAISE LOG 'end of round %%', %d; END$$`, i))
		var log []byte
		for _, file := range []string{"all.log", "all.csv", "all.json"} {
			var text []byte
			pgtest.Eventually(t, "the collector has written "+file, func() bool {
				text, _ = os.ReadFile(filepath.Join(s.Dir, "log", file))
				return strings.Contains(string(text), fmt.Sprint("end of round ", i))
			})
			log = append(log, text...)
		}
		text := strings.Join(strings.Fields(string(log)), " ")
		for _, form := range []string{secret, hex.EncodeToString([]byte(secret)), strings.Trim(fmt.Sprint([]byte(secret)), "[]")} {
			if strings.Contains(text, form) {
				t.Errorf("with %v the log holds %s", settings, form)
			}
		}
	}
}
