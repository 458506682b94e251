package lease

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
)

// That no partner knows of a commit which a disk lacks proves nothing, unless the one who heard last has answered, and remembers.
// These functions say why that is in doubt.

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

// doubtOfPartners looks at those whom etcd names.
func doubtOfPartners(said []partner.Recollection, heard store.Heard) (d doubt) {
	for _, r := range said {
		switch {
		case !slices.Contains(heard.Partners, r.By):
		case r.Silent:
			return silence(r.By, "")
		case !r.Remembers(partner.Edition(heard.Editions[r.By])):
			d.why = fmt.Sprintf("its partner %q has lost its notes", r.By)
		}
	}
	return d
}

// doubtWithoutRecord is for an etcd that knows of no renewal. If the node has had a lease all the same, etcd has been rebuilt, and any
// candidate may have been the partner.
func doubtWithoutRecord(ctx context.Context, env Env, q database.Querier, role fleet.Role, o Observation, said []partner.Recollection) (doubt, error) {
	if o.Side != fleet.Primary || o.Leased {
		return doubt{}, nil
	}
	if o.Epoch == 0 {
		return doubtBeforeFirstLease(ctx, env, q)
	}
	if hadPartner := len(said) > 0 && o.Epoch >= role.Reign; !hadPartner {
		return doubt{}, nil
	}
	var last string
	var edition int64
	if err := q.QueryRow(ctx, `SELECT partner, edition FROM tidemark.lease_disk_in_doubt()`).Scan(&last, &edition); errors.Is(err, pgx.ErrNoRows) {
		return doubt{}, nil
	} else if err != nil {
		return doubt{}, err
	}
	return doubtOfCandidates(said, store.Heard{Partners: []string{last}, Editions: map[string]int64{last: edition}}, o.Vouched), nil
}

// doubtBeforeFirstLease is for a server that has been enrolled while it ran. Its waiver lets it go on committing, although it has no
// partner until its first lease. If it has no replica either, only its own machine's memory knows of those commits.
func doubtBeforeFirstLease(ctx context.Context, env Env, q database.Querier) (doubt, error) {
	if len(env.Config.Cluster(env.Server.Cluster).Node(env.Server.Node).Servers) > 1 {
		return doubt{}, nil
	}
	var forgotten bool
	if waived, err := database.Waived(ctx, q); err != nil || !waived {
		return doubt{}, err
	} else if err := q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.lease_disk_in_doubt())`).Scan(&forgotten); err != nil || !forgotten {
		return doubt{}, err
	}
	return doubt{why: "it took writes before it had a partner"}, nil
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
