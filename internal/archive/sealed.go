package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Auditors read the archive. So a base snapshot's schema is in its open form, which has no password, no value of a foreign
// object's option and no custom setting. What that lacks is in its field Sealed, under the node's key.
const schemaUse = "base snapshots"

// SealSchema turns a schema into the form in which the archive keeps it. open has the open form of each of its steps.
func SealSchema(schema *wire.CopySchema, open []string, nodeKeys sealing.Ring) (err error) {
	secrets := &wire.SchemaSecrets{Roles: schema.Roles, Steps: map[int32]string{}}
	for i, step := range schema.Steps {
		if open[i] != step.Sql {
			secrets.Steps[int32(i)], step.Sql = step.Sql, open[i]
		}
	}
	if schema.Roles, err = openRoles(schema.Roles); err != nil {
		return err
	}
	value, err := proto.Marshal(secrets)
	if err != nil {
		return err
	}
	schema.Sealed, err = nodeKeys.Derive(schemaUse).Seal(value, schema.Roles)
	return err
}

// openRoles leaves out the verifiers and the custom settings.
func openRoles(text []byte) ([]byte, error) {
	var all map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&all); err != nil {
		return nil, fmt.Errorf("cannot read the roles: %w", err)
	}
	for _, role := range objects(all["roles"]) {
		delete(role, "rolpassword")
	}
	kept := []any{}
	for _, settings := range objects(all["settings"]) {
		config, _ := settings["config"].([]any)
		config = slices.DeleteFunc(config, func(setting any) bool {
			name, _, _ := strings.Cut(fmt.Sprint(setting), "=")
			return strings.Contains(name, ".") && !strings.HasPrefix(strings.ToLower(name), "tidemark.")
		})
		if settings["config"] = config; len(config) > 0 {
			kept = append(kept, settings)
		}
	}
	all["settings"] = kept
	return json.Marshal(all)
}

func objects(array any) (found []map[string]any) {
	elements, _ := array.([]any)
	for _, element := range elements {
		if object, is := element.(map[string]any); is {
			found = append(found, object)
		}
	}
	return found
}

// KeepsSecrets is false for a base snapshot of which some part was written before version 2.0, which left secrets out.
func (m Manifest) KeepsSecrets() bool {
	return len(m.Schema.Sealed) > 0 && KeepSecrets(m.SchemaChanges)
}

// KeepSecrets is KeepsSecrets for schema changes.
func KeepSecrets(changes []*wire.ArchivedChange) bool {
	return !slices.ContainsFunc(changes, func(c *wire.ArchivedChange) bool { return !history.KeepsSecrets(c.Delta) })
}

// KeepsSecrets is that of the base snapshot, and of the schema changes after it.
func (it *Itinerary) KeepsSecrets() bool {
	return it.Manifest.KeepsSecrets() && !slices.ContainsFunc(it.SchemaChanges, func(text []byte) bool { return !history.KeepsSecrets(text) })
}

// KeysNeeded gives the ids of the keys that Opened needs.
func (it *Itinerary) KeysNeeded() []string {
	ids := []string{sealing.KeyOf(it.Manifest.Schema.Sealed)}
	for _, text := range it.SchemaChanges {
		ids = append(ids, sealing.KeyOf(history.SealedIn(text)))
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return id == "" })
}

// Opened gives a copy of the itinerary whose schema and schema changes have their secrets. If a key is missing, the error has the
// code sealing.KeyMissing.
func (it *Itinerary) Opened(nodeKeys sealing.Ring) (*Itinerary, error) {
	if it.opened {
		return it, nil
	}
	opened := *it
	opened.opened = true
	var err error
	opened.Manifest.BaseManifest = proto.CloneOf(it.Manifest.BaseManifest)
	if err = openSchema(opened.Manifest.Schema, nodeKeys); err != nil {
		return nil, it.unopened(err)
	}
	opened.SchemaChanges = make([][]byte, len(it.SchemaChanges))
	for i, text := range it.SchemaChanges {
		if opened.SchemaChanges[i], err = history.OpenChange(text, nodeKeys); err != nil {
			return nil, it.unopened(err)
		}
	}
	return &opened, nil
}

func (it *Itinerary) unopened(cause error) error {
	p := problem.From(cause)
	if p == nil {
		return cause
	}
	return problem.New(p.Code, "could not read the secrets of node %q at sync point %d: %w", it.Base.Node, it.Point, cause).WithHint("%s", p.Hint)
}

func openSchema(schema *wire.CopySchema, nodeKeys sealing.Ring) error {
	if len(schema.Sealed) == 0 {
		return nil
	}
	value, err := nodeKeys.Derive(schemaUse).Open(schema.Sealed, schema.Roles)
	if err != nil {
		return err
	}
	secrets := &wire.SchemaSecrets{}
	if err := proto.Unmarshal(value, secrets); err != nil {
		return err
	}
	schema.Roles = secrets.Roles
	for i, step := range schema.Steps {
		if sql, has := secrets.Steps[int32(i)]; has {
			step.Sql = sql
		}
	}
	return nil
}
