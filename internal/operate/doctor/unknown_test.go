package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func expectFinding(t *testing.T, r *Report, words string, wanted bool) {
	t.Helper()
	if strings.Contains(fmt.Sprint(r.Findings), words) != wanted {
		t.Errorf("%q should be found: %v, but the report is %v", words, wanted, r.Findings)
	}
}

func checkTwins(standby, primary serverFacts) *Report {
	cfg := &config.Config{Clusters: []config.Cluster{{Name: "east"}, {Name: "west"}}}
	c := serverCheck{&standby, &Report{}, cfg, config.Server{Name: "w", Cluster: "west"}}
	c.checkEnrolment(&facts{})
	c.checkAsStandbyOf(serverCheck{serverFacts: &primary}, &facts{})
	return c.report
}

func TestOnlyAServerThatIsKnownToLackAnEnrolmentIsToldToBeEmptied(t *testing.T) {
	for identity, lacks := range map[error]bool{problem.Older("it", 3): false, problem.New(database.NotEnrolled, "it"): true} {
		server := serverFacts{identity: identity, Tables: 1, Settings: map[string]string{"tidemark.require_enrolment": "on"}}
		r := checkTwins(server, server)
		expectFinding(t, r, "must start empty", lacks)
		expectFinding(t, r, "not enrolled", lacks)
	}
}

func TestTwinsOfDifferentMajorVersionsAreAFailure(t *testing.T) {
	expectFinding(t, checkTwins(serverFacts{Version: 150018}, serverFacts{Version: 150020}), "major version", false)
	expectFinding(t, checkTwins(serverFacts{Version: 180006}, serverFacts{Version: 150020}), "major version", true)
}

func TestAnAgentThatStillWritesPlainTextIsNamed(t *testing.T) {
	cfg := &config.Config{Archive: config.Archive{URL: "file:///archive"}, Clusters: make([]config.Cluster, 2)}
	for _, plain := range []bool{false, true} {
		var r Report
		r.checkKeys(cfg, &status.Survey{Agents: map[fleet.ServerName]status.Answer{"w": {Status: &wire.ProcessStatus{UnencryptedArchive: plain}}}}, keysByNode{})
		expectFinding(t, &r, "not encrypted", plain)
	}
}

func TestWhatTheRoleRecordOverridesIsReported(t *testing.T) {
	cfg := &config.Config{Lease: 6 * time.Second, Interval: time.Second}
	same := fleet.Role{Epoch: 1, Lease: cfg.Lease, Grid: fleet.Grid(cfg.Interval)}.Upgrade()
	for differs, role := range map[bool]fleet.Role{false: same, true: {Epoch: 1, Lease: 2 * time.Second, Grid: fleet.Grid(time.Millisecond)}} {
		var r Report
		r.checkRole(cfg, role)
		for _, words := range []string{"goes by lease: 2s", "goes by interval: 1ms", "tidemark upgrade"} {
			expectFinding(t, &r, words, differs)
		}
	}
}
