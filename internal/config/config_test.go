package config

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/problem"
)

const examplePath = "../../tidemark.example.yaml"

const minimal = `
deployment: d
etcd: [{name: e, site: x, client: "e:1"}]
clusters:
  - {name: east, coordinators: [{name: ec, address: "ec:1"}], nodes: [{name: n0, servers: [{name: es, conninfo: host=a, address: "es:1"}]}]}
  - {name: west, coordinators: [{name: wc, address: "wc:1"}], nodes: [{name: n0, servers: [{name: ws, conninfo: host=b, address: "ws:1"}]}]}
`

// keysOfType lists the path of every key that the parser accepts.
func keysOfType(t reflect.Type, prefix string) (keys []string) {
	for t.Kind() == reflect.Slice || t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	for field := range t.Fields() {
		switch name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name {
		case "-":
		case "":
			keys = append(keys, keysOfType(field.Type, prefix)...)
		default:
			keys = append(append(keys, prefix+name), keysOfType(field.Type, prefix+name+".")...)
		}
	}
	return keys
}

func noteKeys(document any, prefix string, seen map[string]bool) {
	switch document := document.(type) {
	case []any:
		for _, item := range document {
			noteKeys(item, prefix, seen)
		}
	case map[string]any:
		for key, value := range document {
			seen[prefix+key] = true
			noteKeys(value, prefix+key+".", seen)
		}
	}
}

func TestExampleShowsEveryKey(t *testing.T) {
	text, err := os.ReadFile(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	var document any
	if err := yaml.Unmarshal(text, &document); err != nil {
		t.Fatal(err)
	}
	shown := map[string]bool{}
	noteKeys(document, "", shown)
	for _, key := range keysOfType(reflect.TypeFor[Config](), "") {
		if !shown[key] {
			t.Errorf("tidemark.example.yaml does not show %s", key)
		}
	}
}

func TestExampleShowsTheDefaults(t *testing.T) {
	example, err := Load(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	defaults, err := Parse([]byte(minimal))
	if err != nil {
		t.Fatal(err)
	}
	if len(example.Waive) > 0 {
		t.Errorf("the example waives %v", example.Waive)
	}
	for _, c := range []*Config{example, defaults} {
		c.Deployment, c.Path, c.ExcludeSchemas, c.Archive.URL, c.Waive, c.Etcd, c.Clusters = "", "", nil, "", nil, nil, nil
	}
	example.digest = defaults.digest
	if !reflect.DeepEqual(example, defaults) {
		t.Errorf("the example says %+v,\nbut the defaults are %+v", example, defaults)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"deployment: d", "deployment: d\nlease_ms: 5", "field lease_ms not found"},
		{"deployment: d", "deployment: a/b", `deployment "a/b" needs a name`},
		{"deployment: d", "deployment: d\nlease: 10ms", "lease must be at least 1s"},
		{"deployment: d", "deployment: d\nslots: {a_1: pgoutput}", "ends with a letter"},
		{"deployment: d", "deployment: d\nslots: {a: tidemark}", "an output plugin"},
		{"deployment: d", "deployment: d\ninterval: 1500us", "whole milliseconds"},
		{"deployment: d", "deployment: d\nfailover: {automatic: true, after: 2s}", "at least the lease of 6s"},
		{"deployment: d", "deployment: d\nlease: 10s\nfailover: {automatic: true}", "at least the lease of 10s"},
		{"deployment: d", "deployment: d\nfailover: {after: 0s}", "failover.after must be above 0"},
		{"deployment: d", "deployment: d\nfailover: {max_loss: -1s}", "failover.max_loss must be at least 0s"},
		{"name: ws", "name: es", `server "es" appears twice`},
		{"name: west", "name: east", `"east" appears twice`},
		{"name: n0, servers: [{name: ws", "name: n1, servers: [{name: ws", `node "n0" has no twin in "west"`},
		{`"es:1"`, `"es"`, "host:port"},
		{"conninfo: host=a, ", "", "no conninfo"},
		{`[{name: wc, address: "wc:1"}]`, "[]", "no coordinator"},
		{minimal, "", "is empty"},
	} {
		_, err := Parse([]byte(strings.Replace(minimal, c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.to, err, c.want)
		}
	}
}

func TestAMissingFileHasAHint(t *testing.T) {
	if _, err := Load("absent.yaml"); !problem.Has(err, problem.BadConfig) || problem.From(err).Hint == "" {
		t.Fatal(err)
	}
}

// FuzzParse also checks that what is accepted survives being written out, which is how the lab makes its files.
func FuzzParse(f *testing.F) {
	example, err := os.ReadFile(examplePath)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(example)
	f.Add([]byte(minimal))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text)
		if err != nil {
			return
		}
		for _, server := range append(c.Clusters[0].Servers(), c.Clusters[1].Servers()...) {
			if found, err := c.Server(server.Name); err != nil || found != server {
				t.Fatalf("server %q is found as %+v, %v", server.Name, found, err)
			}
		}
		written, err := yaml.Marshal(c)
		if err == nil {
			_, err = Parse(written)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestReloadParsesOnlyAChangedFile(t *testing.T) {
	path := t.TempDir() + "/tidemark.yaml"
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write(minimal)
	first, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := first.Reload(); again != first {
		t.Errorf("an unchanged file was parsed again (%v)", err)
	}
	write(strings.Replace(minimal, "deployment: d", "deployment: e", 1))
	if again, err := first.Reload(); err != nil || again.Deployment != "e" {
		t.Errorf("a changed file gave %+v, %v", again, err)
	}
}
