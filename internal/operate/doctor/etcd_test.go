package doctor

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestAnEtcdThatIsShortOfRoomIsFound(t *testing.T) {
	cfg := &config.Config{Etcd: []config.EtcdMember{{Site: "a"}, {Site: "b"}, {Site: "c"}}}
	for name, c := range map[string]struct {
		room               store.Room
		warnings, failures int
	}{
		"with room":            {room: store.Room{InUse: 4, Quota: 10}},
		"over half":            {room: store.Room{InUse: 6, Quota: 10}, warnings: 1},
		"freed, but not reset": {room: store.Room{InUse: 1, Quota: 10, Full: true}, failures: 1},
	} {
		var report Report
		report.checkEtcd(cfg, &facts{fleet: &status.Survey{Etcd: []store.MemberHealth{{}, {Room: c.room}, {}}}})
		if report.Count(Warning) != c.warnings || report.Count(Failure) != c.failures {
			t.Errorf("%s: doctor found %+v", name, report.Findings)
		}
	}
}
