package barrier

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Each file in testdata tells one story. Run with -rewrite to record a new one.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var b *Barrier
		reports := map[fleet.NodeName]*Report{}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			number := func(key string, into *fleet.Timestamp) bool {
				n := int64(*into)
				defer func() { *into = fleet.Timestamp(n) }()
				return d.MaybeScanArgs(t, key, &n)
			}
			var name string
			d.MaybeScanArgs(t, "node", &name)
			node := fleet.NodeName(name)
			switch d.Cmd {
			case "init":
				var head fleet.Timestamp
				var depth int
				number("head", &head)
				d.ScanArgs(t, "depth", &depth)
				b = New([]fleet.NodeName{"a", "b"}, head, depth)
				return "ok"
			case "join":
				reports[node] = &Report{}
				return describe(b, b.Step(Joined{node}))
			case "leave":
				return describe(b, b.Step(Left{node}))
			case "report": // fields that are not named keep their last value
				r := reports[node]
				r.Copied = r.Copied || d.HasArg("copied")
				number("earliest", &r.Earliest)
				number("offer", &r.Offer)
				event := Reported{Node: node, Report: *r}
				if seal := (Seal{}); number("sealed", &seal.U) {
					event.Seals = []Seal{seal}
				}
				return describe(b, b.Step(event))
			case "published":
				return describe(b, b.Step(Published{}))
			}
			return "unknown command"
		})
	})
}

func describe(b *Barrier, out Effects) string {
	var s strings.Builder
	if out.Dismiss {
		s.WriteString("dismiss everyone\n")
	}
	if out.Orders.Gather {
		s.WriteString("gather\n")
	}
	for _, u := range out.Orders.Targets {
		fmt.Fprintf(&s, "target %v\n", u)
	}
	for _, node := range out.Welcome {
		fmt.Fprintf(&s, "welcome %s, targets %v\n", node, b.Standing().Targets)
	}
	if out.Publish != nil {
		fmt.Fprintf(&s, "publish %v\n", out.Publish.U)
	}
	if s.Len() == 0 {
		return "nothing"
	}
	return s.String()
}
