package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestAFileAsPeopleSaveItWorksOrHasItsCauseNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tidemark.yaml")
	for _, c := range []struct{ from, to, cause string }{
		{"\n", "\r\n", ""},
		{"\n", " \t\n", ""},
		{"deployment", "\ufeffdeployment", ""},
		{"deployment", "---\ndeployment", ""},
		{"deployment", "```yaml\ndeployment", "line 1 is a fence of Markdown"},
		{"  nodes", "\tnodes", "line 8 is indented with a tab"},
		{"nodes: ", "nodes:\u00a0", "line 8 has a no-break space"},
		{"name: west", "name: “west”", "line 23 has a curly quote"},
		{"clusters:", "verify: {rate_mib: '8'}\nclusters:", "A number has no quotes"},
	} {
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(sixty, c.from, c.to)), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := Load(path)
		if err == nil {
			if c.cause != "" || !reflect.DeepEqual(got.Clusters, parsed(t, sixty).Clusters) {
				t.Errorf("with %q: got %+v", c.to, got)
			}
		} else if p := problem.From(err); c.cause == "" || !strings.Contains(p.Detail+p.Hint, c.cause) {
			t.Errorf("with %q: got %s %s, want %q", c.to, p.Detail, p.Hint, c.cause)
		}
	}
}
