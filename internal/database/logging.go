package database

// quietSettings keep rows and secrets out of the server's log, whatever the server logs of other sessions. Tidemark passes rows
// as parameters, and a copy sets passwords by statements. The log has other readers than the tables have, and is kept for longer.
// Only a superuser may change most of these.
var quietSettings = map[string]string{
	"log_statement":                     "none",
	"log_min_duration_statement":        "-1",
	"log_min_duration_sample":           "-1",
	"log_transaction_sample_rate":       "0",
	"log_parameter_max_length":          "0",
	"log_parameter_max_length_on_error": "0",
	// An error is still logged, but without its statement, and without the detail and the context that quote a row. The agent gets those.
	"log_min_error_statement": "panic",
	"log_error_verbosity":     "terse",
	// A plan shows the parameters as constants.
	"debug_print_parse":             "off",
	"debug_print_rewritten":         "off",
	"debug_print_plan":              "off",
	"auto_explain.log_min_duration": "-1",
	// Our bookkeeping is also hundreds of statements a second, and would bury what an auditor is looking for.
	"pgaudit.log":           "none",
	"pgaudit.log_parameter": "off",
	// It keeps the text of statements in a file.
	"pg_stat_statements.track_utility": "off",
}
