package coordinator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAProcessThatRemembersAnEarlierDeploymentDoesNotSpeakForTheOthers(t *testing.T) {
	began := time.Now()
	later := began.Add(time.Minute)
	overheard := Overheard{
		{Name: "a", Overheard: fleet.Marker{Number: 900, Epoch: 1, D: fleet.TimestampAt(began.Add(time.Hour)), Time: began.Add(-time.Minute)}},
		{Name: "b", Overheard: fleet.Marker{Number: 7, Epoch: 1, D: fleet.TimestampAt(later), Time: later}},
	}
	if err := overheard.Check(fleet.Role{Epoch: 1, Identity: fleet.NewIdentity(1, began)}, fleet.Marker{}); !problem.Has(err, database.StaleEtcd) {
		t.Errorf("a ledger that lacks sync point 7 gave %v", err)
	}
}

func TestANodeThatIsAddedIsLookedForInTheNewFile(t *testing.T) {
	text, err := os.ReadFile("../../../tidemark.example.yaml")
	pgtest.Must(t, err)
	path := filepath.Join(t.TempDir(), "tidemark.yaml")
	pgtest.Must(t, os.WriteFile(path, text, 0o600))
	c := new(Coordinator)
	c.Config, err = config.Load(path)
	pgtest.Must(t, err)
	role := fleet.Role{Primary: c.Config.Clusters[0].Name, Nodes: []fleet.NodeName{"added"}}
	if (Overheard{}).lacksListener(c.currentConfig(), role) {
		t.Error("sync points wait for a node that cannot be asked")
	}
	renamed := strings.ReplaceAll(string(text), "name: "+string(c.Config.Clusters[0].Nodes[0].Name), "name: added")
	pgtest.Must(t, os.WriteFile(path, []byte(renamed), 0o600))
	if len(listeningServers(c.currentConfig(), role)) == 0 {
		t.Error("the new node's agents are not asked")
	}
}
