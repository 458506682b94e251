package migrate

import (
	"log/slog"
	"os"
	"strings"
)

// Record appends a statement and its outcome to a file, as a line of JSON. What a seed draws depends on the catalog, which other
// sessions change meanwhile. So only this record says what a failed run did, and a test of its failure is made from it.
func Record(path, session, sql string, outcome error) error {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	slog.New(slog.NewJSONHandler(file, nil)).Info(sql, "session", session, "error", outcome)
	return file.Close()
}

// Consent gives the flag that an operator adds after a failover was refused for a sequence in a schema with this prefix.
// Random statements can make one whose room is only a guess, as by putting a trigger on its table. It gives none for any other refusal.
func Consent(refusal error, prefix string) []string {
	const flag = "--accept-short-gaps"
	if refusal == nil {
		return nil
	}
	_, sequences, _ := strings.Cut(refusal.Error(), "only this many: ")
	if strings.Contains(sequences, flag) && strings.HasPrefix(strings.TrimLeft(sequences, "["), prefix) {
		return []string{flag}
	}
	return nil
}
