package lease

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
)

// That nobody knows of a commit which a disk lacks proves nothing, unless the one who heard last has answered, and remembers.
// These functions say why that is in doubt. Like the rest of the verdict, they do no I/O.

// doubt is zero if there is none.
type doubt struct {
	why string
	// passing says that somebody does not answer, and may yet settle it.
	passing bool
}

func isSilent(r partner.Recollection) bool { return r.Silent }

func silence(name, remark string) doubt {
	return doubt{why: fmt.Sprintf("%q does not answer%s", name, remark), passing: true}
}

func (e evidence) doubt() doubt {
	heard := e.incumbent.Heard
	ofPartners := doubtOfPartners(e.said, heard)
	// A machine that runs both servers took the disk for whole at the promotion, which says nothing of later commits.
	if ofPartners.passing && rivalMayGoOn(e.disk, e.incumbent) {
		return ofPartners
	}
	if d := e.doubtOfOverlap(); d.why != "" || e.lastLeased().whole {
		return d
	}
	if heard.Life == "" {
		return e.doubtWithoutRecord()
	}
	return cmp.Or(ofPartners, e.doubtOfReplicas())
}

// doubtOfOverlap is for a disk that ends within log which was still on its way to the replicas when the partner heard of it. Only an operator
// can settle that. model/overlap.pml checks this rule.
func (e evidence) doubtOfOverlap() doubt {
	for _, note := range e.currentNotes() {
		note.through = note.ahead
		if short := e.fallsShort(note); short != "" && (!e.lives[note.life].whole || rivalMayGoOn(e.disk, e.incumbent)) {
			return doubt{why: short + ", which it may have confirmed before it last restarted"}
		}
	}
	return doubt{}
}

// doubtOfPartners looks at those whom etcd names. One that was not asked counts as silent.
func doubtOfPartners(said []partner.Recollection, heard store.Heard) (d doubt) {
	for _, name := range heard.Partners {
		switch i := slices.IndexFunc(said, func(r partner.Recollection) bool { return r.By == name }); {
		case i < 0 || said[i].Silent:
			return silence(name, "")
		case !said[i].Remembers(partner.Edition(heard.Editions[name])):
			d.why = fmt.Sprintf("its partner %q has lost its notes", name)
		}
	}
	return d
}

// doubtOfReplicas says why a replica may be ahead of the disk. Only one that has followed this very server can be.
func (e evidence) doubtOfReplicas() doubt {
	if e.incumbent.Leased.Server != e.disk.Leader.Server {
		return doubt{}
	}
	for _, r := range e.replicas {
		switch end := e.lives[r.life].end; {
		case !r.answers:
			return silence(string(r.name), "")
		case r.timeline == e.disk.Leader.Timeline && end != nil && r.received > *end:
			// Until the replica has replayed the rest, nobody can say which life has logged that.
			return doubt{why: fmt.Sprintf("its replica %q has more log, and has not replayed it yet", r.name), passing: true}
		}
	}
	return doubt{}
}

// doubtWithoutRecord is for an etcd that knows of no renewal. If the node has had a lease all the same, etcd has been rebuilt, and any
// candidate may have been the partner.
func (e evidence) doubtWithoutRecord() doubt {
	switch o := e.disk; {
	case o.Side != fleet.Primary || o.Leased || e.unadmitted == nil:
	case o.Epoch == 0 && e.wroteAlone:
		return doubt{why: "it took writes before it had a partner"}
	case o.Epoch >= e.reign && len(e.said)+len(e.unadmitted.Partners) > 0:
		return doubtOfCandidates(e.said, *e.unadmitted, o.Vouched)
	}
	return doubt{}
}

// vouchedLead is more than a disk's ceiling lies beyond the moment at which it was written.
const vouchedLead = 2 * time.Second

// doubtOfCandidates goes by the disk's own record of its partner. If the disk is old, any candidate may have taken over since.
func doubtOfCandidates(said []partner.Recollection, onDisk store.Heard, vouched fleet.Timestamp) doubt {
	if away := slices.IndexFunc(said, isSilent); away >= 0 {
		return silence(said[away].By, ", which may have been its partner")
	}
	if !slices.ContainsFunc(said, func(r partner.Recollection) bool { return len(r.Notes) > 0 }) {
		return doubt{why: "nobody has notes of its commits"}
	}
	for _, r := range said {
		if vouched.Sub(r.KeptSince) < vouchedLead {
			return doubt{why: fmt.Sprintf("%q, which may have been its partner, has lost its notes", r.By)}
		}
	}
	return doubtOfPartners(said, onDisk)
}
