package schema

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Reinstall replaces some schemas of a standby node with those of a dump, with empty tables that have their identities and indexes.
// It fails if that would change anything outside them. The node must then be copied again, since it may already have done so.
func (l *Loader) Reinstall(ctx context.Context, dump *wire.CopySchema, schemas map[string]bool) error {
	if err := l.dropAlone(ctx, dump, schemas); err != nil {
		return err
	}
	steps, err := stepsIn(dump.Steps, schemas)
	if err != nil {
		return err
	}
	if err := l.Term.Hold(ctx, l.Conn, func(tx pgx.Tx) error { return storeSteps(ctx, tx, steps) }); err != nil {
		return err
	}
	if err := l.RunSteps(ctx, "schema", true); err != nil {
		return err
	}
	if err := l.Bind(ctx, slices.DeleteFunc(slices.Clone(dump.Definitions), func(text []byte) bool {
		d, err := change.ParseDefinition(text)
		return err == nil && !schemas[d.Schema]
	})); err != nil {
		return err
	}
	return l.RunSteps(ctx, "indexes", false)
}

// dropAlone drops the schemas, and shows by a dump before and after that nothing went with them.
func (l *Loader) dropAlone(ctx context.Context, wanted *wire.CopySchema, schemas map[string]bool) error {
	if err := errors.Join(MayRefill(ctx, l.Conn, l.Server), RequireNoLocalData(ctx, l.Conn)); err != nil {
		return err
	}
	before, err := Describe(ctx, l.Server)
	if err != nil {
		return err
	}
	inNone := func(s *wire.CopyStep) bool { return schemaOf(s) == "" }
	if name := firstDifference(before.Steps, wanted.Steps, inNone); name != "" {
		return fmt.Errorf("%s is not as it was", name)
	}
	if slices.ContainsFunc(before.Steps, func(s *wire.CopyStep) bool { return s.Kind == "DEFAULT ACL" && inNone(s) }) {
		return errors.New("default privileges for all schemas would be given to its older tables too")
	}
	for name := range schemas {
		if err := l.Drop(ctx, l.Workers[0], `DROP SCHEMA IF EXISTS `+pgx.Identifier{name}.Sanitize()+` CASCADE;
			DELETE FROM tidemark.tables WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relid)`); err != nil {
			return err
		}
	}
	after, err := Describe(ctx, l.Server)
	if err != nil {
		return err
	}
	if name := firstDifference(before.Steps, after.Steps, func(s *wire.CopyStep) bool { return !schemas[schemaOf(s)] }); name != "" {
		return fmt.Errorf("%s depends on them", name)
	}
	return nil
}

// schemaOf counts a schema itself, its privileges and its comment as being in it.
func schemaOf(s *wire.CopyStep) string {
	name, isOfSchema := strings.CutPrefix(s.Name, "SCHEMA ")
	switch {
	case s.Kind == "SCHEMA":
		return s.Name
	case s.Schema != "" || !isOfSchema:
		return s.Schema
	case strings.HasPrefix(name, `"`):
		return strings.ReplaceAll(strings.TrimSuffix(name[1:], `"`), `""`, `"`)
	}
	return name
}

// firstDifference names an object that two dumps do not have alike, among the steps that count. It is empty if there is none.
func firstDifference(a, b []*wire.CopyStep, counts func(*wire.CopyStep) bool) string {
	type object struct{ name, owner, sql string }
	surplus := map[object]int{}
	for weight, steps := range map[int][]*wire.CopyStep{+1: a, -1: b} {
		for _, s := range steps {
			if s.Kind != KindMarks && counts(s) {
				surplus[object{s.Kind + " " + s.Name, s.Owner, s.Sql}] += weight
			}
		}
	}
	first := ""
	for o, count := range surplus {
		if count != 0 && (first == "" || o.name < first) {
			first = o.name
		}
	}
	return first
}

// stepsIn gives the part of a dump that creates some schemas.
func stepsIn(all []*wire.CopyStep, schemas map[string]bool) (steps []*wire.CopyStep, err error) {
	for _, s := range all {
		if s.Kind == KindMarks {
			var marks [][]any // each begins with its schema
			if err := json.Unmarshal([]byte(s.Sql), &marks); err != nil {
				return nil, err
			}
			own, _ := json.Marshal(slices.DeleteFunc(marks, func(m []any) bool { return len(m) == 0 || !schemas[fmt.Sprint(m[0])] }))
			steps = append(steps, &wire.CopyStep{Kind: s.Kind, Name: s.Name, Sql: string(own)})
		} else if schemas[schemaOf(s)] {
			steps = append(steps, s)
		}
	}
	return steps, nil
}
