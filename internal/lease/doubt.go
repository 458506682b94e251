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
// These functions say why that is in doubt, or give "".

func isSilent(r partner.Recollection) bool { return r.Silent }

func silence(name string) string { return fmt.Sprintf("%q does not answer", name) }

// doubtOfPartners looks at those whom etcd names. Their editions count only if they attended this very server.
func doubtOfPartners(said []partner.Recollection, heard store.Heard, sameServer bool) string {
	for _, r := range said {
		switch recorded := partner.Edition(heard.Editions[r.By]); {
		case !slices.Contains(heard.Partners, r.By):
		case r.Silent:
			return silence(r.By)
		case sameServer && recorded != 0 && !r.Edition.Continues(recorded):
			return fmt.Sprintf("its partner %q has lost its notes", r.By)
		}
	}
	return ""
}

// doubtWithoutRecord is for an etcd that knows of no renewal. If the node has had a lease all the same, etcd has been rebuilt, and any
// candidate may have been the partner.
func doubtWithoutRecord(ctx context.Context, env Env, q database.Querier, role fleet.Role, o Observation, said []partner.Recollection) (string, error) {
	hadPartner := len(said) > 0 && o.Side == fleet.Primary && o.Epoch >= role.Reign && len(WardsOfAgent(env.Config, env.Server)) == 0
	if !hadPartner || o.Leased {
		return "", nil
	}
	var last string
	var edition int64
	if err := q.QueryRow(ctx, `SELECT partner, edition FROM tidemark.lease_disk_in_doubt()`).Scan(&last, &edition); errors.Is(err, pgx.ErrNoRows) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return doubtOfCandidates(said, store.Heard{Partners: []string{last}, Editions: map[string]int64{last: edition}}, o.Vouched), nil
}

// vouchedLead is more than a disk's ceiling lies beyond the moment at which it was written.
const vouchedLead = 2 * time.Second

// doubtOfCandidates goes by the disk's own record of its partner. If the disk is old, any candidate may have taken over since.
func doubtOfCandidates(said []partner.Recollection, onDisk store.Heard, vouched fleet.Timestamp) string {
	if away := slices.IndexFunc(said, isSilent); away >= 0 {
		return silence(said[away].By) + ", which may have been its partner"
	}
	if !slices.ContainsFunc(said, func(r partner.Recollection) bool { return len(r.Notes) > 0 }) {
		return "nobody has notes of its commits"
	}
	for _, r := range said {
		if vouched.Sub(r.KeptSince) < vouchedLead {
			return fmt.Sprintf("%q, which may have been its partner, has lost its notes", r.By)
		}
	}
	return doubtOfPartners(said, onDisk, true)
}
