package doctor

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
)

func TestItSaysWhetherCommitsWaitForAReplicaAndThePartnerAtOnce(t *testing.T) {
	for words, settings := range map[string]map[string]string{
		"at once, because it is so":        {"tidemark.no_hidden_revert": "it is so"},
		"taken back with its memory":       {"tidemark.no_hidden_revert": ""},
		"its primary_conninfo has options": {"tidemark.no_hidden_revert": "it is so", "primary_conninfo": "host=a options='-c a=b'"},
	} {
		c := serverCheck{&serverFacts{Settings: settings}, &Report{OK: true}, &config.Config{}, config.Server{Name: "a"}}
		c.noteOverlap()
		expectFinding(t, c.report, words, true)
		if len(c.report.Findings) != 1 || !c.report.OK {
			t.Errorf("the report is %+v", c.report)
		}
	}
}

func TestItNamesAServerWhoseReadersMustAskForTheTime(t *testing.T) {
	for _, why := range []string{"", "it runs under no hypervisor"} {
		facts := &serverFacts{Settings: map[string]string{"tidemark.no_hidden_freeze": why}}
		c := serverCheck{facts, &Report{OK: true}, &config.Config{}, config.Server{Name: "a"}}
		c.noteFreezes()
		expectFinding(t, c.report, "frozen with its clocks", why == "")
	}
}
