package console

import (
	"reflect"
	"regexp"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
)

// The console has no login, and PostgreSQL's messages can quote the value of a row. Wherever one is passed on, its SQLSTATE goes
// with it. So a text that has a SQLSTATE is replaced whole, before a report is made of it.

var sqlState = regexp.MustCompile(`\(SQLSTATE \w{5}\)`)

// redacted matches what redact gives, which a sentence of the report may since have taken in.
var redacted = regexp.MustCompile(`PostgreSQL gave an error ` + sqlState.String())

func redact(text string) string {
	state := sqlState.FindString(redacted.ReplaceAllString(text, ""))
	if state == "" {
		return text
	}
	return "PostgreSQL gave an error " + state + `, which "tidemark status" shows`
}

func redactSurvey(survey *status.Survey) {
	for _, answer := range survey.Agents {
		redactAll(reflect.ValueOf(answer.Status))
	}
	for _, answer := range survey.Coordinators {
		redactAll(reflect.ValueOf(answer.Status))
	}
}

// redactReport comes after the report is made, since a process sends some of its grounds inside JSON.
func redactReport(r *status.Report) { redactAll(reflect.ValueOf(r)) }

func redactHandoffs(handoffs []fleet.Handoff) []fleet.Handoff {
	redactAll(reflect.ValueOf(handoffs))
	return handoffs
}

// redactAll redacts every string that exported fields lead to, so that a new field is covered too. It reports whether it has changed any.
func redactAll(v reflect.Value) (changed bool) {
	switch v.Kind() {
	case reflect.String:
		if changed = v.CanSet() && redact(v.String()) != v.String(); changed {
			v.SetString(redact(v.String()))
		}
	case reflect.Pointer, reflect.Interface:
		return redactAll(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			changed = v.Type().Field(i).IsExported() && redactAll(v.Field(i)) || changed
		}
	case reflect.Slice:
		for i := 0; v.Type().Elem().Kind() != reflect.Uint8 && i < v.Len(); i++ {
			changed = redactAll(v.Index(i)) || changed
		}
	case reflect.Map:
		for _, key := range v.MapKeys() {
			entry := reflect.New(v.Type().Elem()).Elem()
			if entry.Set(v.MapIndex(key)); redactAll(entry) {
				v.SetMapIndex(key, entry)
				changed = true
			}
		}
	}
	return changed
}
