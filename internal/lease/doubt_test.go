package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestAFormerPartnersNotesDoNotVouchForALaterOneThatHasForgotten(t *testing.T) {
	crash := time.Now()
	before, after := fleet.TimestampAt(crash.Add(-time.Hour)), fleet.TimestampAt(crash.Add(time.Minute))
	former := partner.Recollection{By: "former", Notes: []partner.Recalled{{Note: partner.Note{Reign: 1}}}, Editions: []partner.Edition{7}, KeptSince: before}
	for name, c := range map[string]struct {
		said  partner.Recollection
		doubt bool
	}{
		"the last partner remembers":       {partner.Recollection{By: "last", Editions: []partner.Edition{100}, KeptSince: before}, false},
		"its disk has gone back":           {partner.Recollection{By: "last", Editions: []partner.Edition{99}, KeptSince: before}, true},
		"to before it became the partner":  {partner.Recollection{By: "last", KeptSince: before}, true},
		"another has never been a partner": {partner.Recollection{By: "other", KeptSince: before}, false},
		"another has a new disk":           {partner.Recollection{By: "other", KeptSince: after}, true},
	} {
		onDisk := store.Heard{Partners: []string{"last"}, Editions: map[string]int64{"last": 100}}
		said := []partner.Recollection{former, c.said}
		if c.said.By != "last" {
			said = append(said, partner.Recollection{By: "last", Editions: []partner.Edition{100}, KeptSince: before})
		}
		if doubt := doubtOfCandidates(said, onDisk, fleet.TimestampAt(crash)); (doubt.why != "") != c.doubt {
			t.Errorf("%s: the doubt is %q", name, doubt.why)
		}
	}
}
