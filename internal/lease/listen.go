package lease

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
)

// Hearing is what a server says of the second machine that hears of its commits.
type Hearing struct {
	// Partner is that of the present lease, if it has one.
	Partner string `json:"partner"`
	// Unheard says that a commit has waited in vain for that machine, and that nobody has answered since.
	Unheard bool `json:"unheard"`
}

// listen settles who will hear of commits under a token's lease, and gives what etcd must record for that. It comes just before etcd
// is asked. The record is zero if the token has become void.
//
// Without a partner the server still gets its lease, and each reply waits for a renewal.
func (k *keeper) listen(ctx context.Context, token int64, o Observation) (_ store.Heard, found partner.Found, _ error) {
	if k.env.Transport != nil {
		// Once the lease has ended, nobody could have answered.
		if o.Hearing.Unheard && o.LeaseLeft > 0 {
			k.finder.Demote(o.Hearing.Partner)
		}
		finding, cancel := context.WithTimeout(ctx, askPatience(k.role))
		candidates := partner.StayingWith(o.Hearing.Partner, partner.Candidates(k.env.Config, k.role, k.env.Server))
		k.finder.Machine = o.Machine
		found = k.finder.Find(finding, k.env.Transport, candidates, k.env.Server, 2*k.role.Lease)
		cancel()
		k.reportPartner(found.Name)
	}
	heard := store.Heard{Life: o.Incarnation}
	err := k.conn.QueryRow(ctx, `
		SELECT coalesce(serial, 0), coalesce(through, 0), partners FROM tidemark.lease_listen($1, $2, $3, $4, $5, $6, $7, coalesce($8, ''::bytea), $9)`,
		token, found.Name, found.Secret, found.Clock, found.Patience.Milliseconds(), found.Line.Addr().Unmap().String(), int32(found.Line.Port()), found.LineKey, int64(found.Edition)).
		Scan((*int64)(&heard.Serial), &heard.Through, &heard.Partners)
	if err != nil || heard.Serial == 0 {
		return store.Heard{}, found, err
	}
	heard.Editions = k.finder.Editions(heard.Partners)
	return heard, found, nil
}

// reportPartner logs a change of partner, and the lack of one.
func (k *keeper) reportPartner(name string) {
	switch log := k.env.Log.With("for", k.env.Server.Name); {
	case k.lastPartner != nil && *k.lastPartner == name:
	case name == "":
		log.Warn("no partner answers, so each commit waits for a renewal of the lease")
	default:
		log.Info("found a partner", "partner", name)
	}
	k.lastPartner = &name
}
