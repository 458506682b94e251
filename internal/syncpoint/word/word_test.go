package word

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// deployment gives a function that issues an agent's certificate from one authority.
func deployment(t testing.TB) func(cluster fleet.ClusterName, node fleet.NodeName) *identity.Keyring {
	dir := t.TempDir()
	authority, err := identity.OpenAuthority(dir, "d")
	pgtest.Must(t, err)
	return func(cluster fleet.ClusterName, node fleet.NodeName) *identity.Keyring {
		name := string(cluster) + "-" + string(node)
		pgtest.Must(t, authority.Issue(identity.Applicant{Role: identity.Agent, Name: name, Cluster: cluster, Node: node}, time.Hour))
		keys, err := identity.Open(dir, name)
		pgtest.Must(t, err)
		return keys
	}
}

func give(t testing.TB, keys *identity.Keyring, reign fleet.Epoch, through fleet.Timestamp) *wire.Word {
	frame := &wire.Frame{Cuts: []*wire.Cut{{Position: wire.NewPosition(fleet.Position{U: through})}}}
	pgtest.Must(t, (&Signer{Keys: keys, Reign: reign}).Sign(frame))
	return frame.Word
}

func TestOnlyTheTwinsWordCounts(t *testing.T) {
	t.Parallel()
	issue := deployment(t)
	twin, standby := issue("east", "n0"), issue("west", "n0")
	checker := Checker{Keys: standby, Role: fleet.Role{Primary: "east", Reign: 2}, Node: "n0"}
	pgtest.Must(t, checker.Require(50, give(t, twin, 2, 60)))
	stretched := give(t, twin, 2, 60)
	stretched.Through = 100
	for what, w := range map[string]*wire.Word{
		"none":                nil,
		"an earlier one":      give(t, twin, 2, 99),
		"one that is altered": stretched,
		"another reign's":     give(t, twin, 1, 100),
		"the standby's own":   give(t, standby, 2, 100),
		"another node's":      give(t, issue("east", "n1"), 2, 100),
		"another authority's": give(t, deployment(t)("east", "n0"), 2, 100),
	} {
		if err := checker.Require(100, w); !problem.Has(err, problem.Forbidden) {
			t.Errorf("%s: %v", what, err)
		}
	}
	pgtest.Must(t, checker.Require(100, give(t, issue("east", "n0"), 2, 100))) // with a renewed certificate
}

func BenchmarkGive(b *testing.B) {
	twin := deployment(b)("east", "n0")
	for b.Loop() {
		w := give(b, twin, 1, 100)
		b.ReportMetric(float64(len(w.Signature)+len(w.Certificate)), "bytes")
	}
}

func BenchmarkRequire(b *testing.B) {
	twin := deployment(b)("east", "n0")
	checker, w := Checker{Keys: twin, Role: fleet.Role{Primary: "east", Reign: 1}, Node: "n0"}, give(b, twin, 1, 100)
	for b.Loop() {
		checker.vouched = 0
		pgtest.Must(b, checker.Require(100, w))
	}
}
