package redact

import (
	"regexp"
	"strings"
)

// shownRunes is enough for a statement's kind, its table and a few columns.
const shownRunes = 200

var (
	leadingComments = regexp.MustCompile(`^(?:\s+|--[^\n\r]*|/\*[^*/]*(?:(?:\*+[^*/]|/+[^*/])[^*/]*)*\*+/)*`)
	onlyNames       = regexp.MustCompile(`^(?:[\pL_][\pL\pN_$]*|"[^"]*"|[\s.,;()*])*`)
	// wordValues are values that look like names, and the word after which a setting has one.
	wordValues = regexp.MustCompile(`(?i)\b(?:true|false|null|to)\b`)
)

// Statement gives the start of a statement, up to its first constant, operator or comment. So it has names, and no value of a row.
func Statement(sql string) string {
	sql = sql[len(leadingComments.FindString(sql)):]
	start := onlyNames.FindString(sql)
	if at := wordValues.FindStringIndex(start); at != nil {
		start = start[:at[0]]
	}
	shown := []rune(strings.Join(strings.Fields(start), " "))
	if len(start) == len(sql) && len(shown) <= shownRunes {
		return string(shown)
	}
	return strings.TrimSpace(string(shown[:min(len(shown), shownRunes)]) + " ...")
}
