// Package redact takes PostgreSQL's messages out of what is shown to those who may not read rows.
//
// Such a message can quote a row's value, under any SQLSTATE, since an application's function may raise it. Wherever one is passed
// on, its SQLSTATE goes with it. So a text that has a SQLSTATE keeps only that, and our own words before the message.
package redact

import (
	"bytes"
	"encoding/json"
	"reflect"
	"regexp"
)

var (
	sqlState = regexp.MustCompile(`\(SQLSTATE \w{5}\)`)
	severity = regexp.MustCompile(`\b(ERROR|FATAL|PANIC): `)
	// redacted matches what Text gives, which a longer sentence may since have taken in.
	redacted = regexp.MustCompile(`PostgreSQL gave an error ` + sqlState.String())
)

// Text redacts one text.
func Text(text string) string {
	state := sqlState.FindString(redacted.ReplaceAllString(text, ""))
	if state == "" {
		return text
	}
	ours := ""
	if at := severity.FindStringIndex(text); at != nil && !sqlState.MatchString(text[:at[0]]) {
		ours = text[:at[0]]
	}
	return ours + "PostgreSQL gave an error " + state + `, which "tidemark status" shows to an operator`
}

// Hides reports whether a message has been taken out of a text.
func Hides(text string) bool { return redacted.MatchString(text) }

// All redacts, in place, every string that exported fields lead to, so that a new field is covered too. That includes those in JSON.
func All(pointer any) { walk(reflect.ValueOf(pointer)) }

// walk reports whether it has changed anything.
func walk(v reflect.Value) (changed bool) {
	switch v.Kind() {
	case reflect.String:
		if changed = v.CanSet() && Text(v.String()) != v.String(); changed {
			v.SetString(Text(v.String()))
		}
	case reflect.Pointer:
		return walk(v.Elem())
	case reflect.Interface:
		if !v.IsNil() {
			return walkCopy(v.Elem(), func(inner reflect.Value) {
				if v.CanSet() {
					v.Set(inner)
				}
			})
		}
	case reflect.Struct:
		for i := range v.NumField() {
			changed = v.Type().Field(i).IsExported() && walk(v.Field(i)) || changed
		}
	case reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return walkJSON(v)
		}
		for i := range v.Len() {
			changed = walk(v.Index(i)) || changed
		}
	case reflect.Map:
		for _, key := range v.MapKeys() {
			changed = walkCopy(v.MapIndex(key), func(entry reflect.Value) { v.SetMapIndex(key, entry) }) || changed
		}
	}
	return changed
}

// walkCopy is for a value that cannot be changed where it is.
func walkCopy(v reflect.Value, store func(reflect.Value)) bool {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	changed := walk(copied)
	if changed {
		store(copied)
	}
	return changed
}

func walkJSON(v reflect.Value) bool {
	if !v.CanSet() || !sqlState.Match(v.Bytes()) {
		return false
	}
	var document any
	decoder := json.NewDecoder(bytes.NewReader(v.Bytes()))
	decoder.UseNumber()
	if decoder.Decode(&document) != nil || !walk(reflect.ValueOf(&document)) {
		return false
	}
	text, _ := json.Marshal(document) // it was JSON a moment ago
	v.SetBytes(text)
	return true
}
