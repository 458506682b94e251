package coordinator

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestAProcessThatRemembersAnEarlierDeploymentDoesNotSpeakForTheOthers(t *testing.T) {
	began := time.Now()
	later := began.Add(time.Minute)
	overheard := Overheard{
		"a": {Number: 900, Epoch: 1, D: fleet.TimestampAt(began.Add(time.Hour)), Time: began.Add(-time.Minute)},
		"b": {Number: 7, Epoch: 1, D: fleet.TimestampAt(later), Time: later},
	}
	if err := overheard.Check(fleet.Role{Identity: fleet.NewIdentity(1, began)}, fleet.Marker{}); !problem.Has(err, database.StaleEtcd) {
		t.Errorf("a ledger that lacks sync point 7 gave %v", err)
	}
}
