package redact

import (
	"regexp"
	"strings"
)

// shownRunes is enough for a statement's kind, its table and a few columns.
const shownRunes = 200

var (
	leadingComments = regexp.MustCompile(`^(?:\s+|--[^\n\r]*|/\*[^*/]*(?:(?:\*+[^*/]|/+[^*/])[^*/]*)*\*+/)*`)
	// An operator that could begin a comment counts only if a space follows it.
	beforeConstants = regexp.MustCompile(`^(?:[\pL_][\pL\pN_$]*|"[^"]*"|[\s.,;:()*=<>+|!\[\]]|[-/]\s)*`)
)

// Statement gives the start of a statement, up to its first constant, parameter or comment. So it has names, and no value of a row.
func Statement(sql string) string {
	sql = sql[len(leadingComments.FindString(sql)):]
	start := beforeConstants.FindString(sql)
	shown := []rune(strings.Join(strings.Fields(start), " "))
	if len(start) == len(sql) && len(shown) <= shownRunes {
		return string(shown)
	}
	return strings.TrimSpace(string(shown[:min(len(shown), shownRunes)]) + " ...")
}
