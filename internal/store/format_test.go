package store

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestARecordOfAnotherFormatIsRefused(t *testing.T) {
	role := fleet.Role{Epoch: 7, Reign: 5, Phase: fleet.Open, Nodes: []fleet.NodeName{"n0"}, Format: 4}
	stored := encode(role)
	if read, err := ParseRole([]byte(stored)); err != nil || !reflect.DeepEqual(read, role) {
		t.Fatalf("%s was read as %+v (%v)", stored, read, err)
	}
	upgraded := role
	upgraded.Format = 5
	if read, err := ParseRole([]byte(encode(upgraded))); err != nil || !read.Upgraded() || role.Upgraded() {
		t.Errorf("an upgraded record was read as %+v (%v)", read, err)
	}
	if json.Unmarshal([]byte(stored), new(struct {
		Epoch uint64 `json:"epoch"`
	})) == nil {
		t.Errorf("a program of format 1 could read %s", stored)
	}
	for text, into := range map[string]any{
		`{"epoch":7,"reign":5}`:                                        new(fleet.Role),
		strings.Replace(stored, `"format":4`, `"format":3`, 1):         new(fleet.Role),
		strings.Replace(stored, `"format":4`, `"format":6`, 1):         new(fleet.Role),
		`{"format":6,"epoch":{"a":1}}`:                                 new(fleet.Role),
		strings.Replace(stored, `"epoch":7`, `"epoch":7,"new":1`, 1):   new(fleet.Role),
		`{"epoch":1,"timeline":[{"step":"done","countersigned":"x"}]}`: new(fleet.Handoff),
		`{"number":1,"new":1}`:                                         new(fleet.Marker),
	} {
		if err := decode(nil, []byte(text), into); !problem.Has(err, problem.WrongFormat) {
			t.Errorf("%s gave %v", text, err)
		}
	}
	for _, text := range []string{``, `{"epoch":`, `{} {}`, `{"format":4,"epoch":"x"}`} {
		if _, err := ParseRole([]byte(text)); !problem.Has(err, problem.Corrupt) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
