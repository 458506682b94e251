package history

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// keptProposals is well above the number of markers that can be published and not yet be in the node's table of markers.
const keptProposals = 512

// ProposalStatements store markers that are about to be sent to etcd. Each replaces an earlier proposal for its number.
func ProposalStatements(term Term, proposals []fleet.Marker) (*pgx.Batch, error) {
	statements := term.Statements()
	for _, m := range proposals {
		stored, err := proto.Marshal(wire.NewMarker(m))
		if err != nil {
			return nil, err
		}
		statements.Queue(`INSERT INTO tidemark.proposals VALUES ($1, $2) ON CONFLICT (slot) DO UPDATE SET marker = excluded.marker`,
			int32(m.Number%keptProposals), stored)
	}
	return statements, nil
}

// Proposals gives what ProposalStatements have stored, in no order. It passes over any that is damaged.
func Proposals(ctx context.Context, q database.Querier) (proposals []fleet.Marker, err error) {
	var stored []byte
	rows, _ := q.Query(ctx, `SELECT marker FROM tidemark.proposals LIMIT $1`, keptProposals)
	_, err = pgx.ForEachRow(rows, []any{&stored}, func() error {
		var m wire.Marker
		if proto.Unmarshal(stored, &m) == nil {
			proposals = append(proposals, m.Value())
		}
		return nil
	})
	return proposals, err
}

// Remembers reports whether a node that stores proposals has kept its disk since a head was the ledger's newest marker. It would then
// know of any later one. A disk that was put back together with etcd's has the head's proposal too, so the server must also have run since.
func Remembers(ctx context.Context, q database.Querier, role fleet.Role, head fleet.Marker) (kept bool, err error) {
	if !role.WasProposed(head) {
		err := q.QueryRow(ctx, `SELECT emptied_in < $1 FROM tidemark.pins`, int64(max(role.Reign, role.Identity.Since))).Scan(&kept)
		if kept || err != nil {
			return kept, err
		}
	}
	if ran, err := hasRunSince(ctx, q, head); !ran || err != nil {
		return false, err
	}
	proposals, err := Proposals(ctx, q)
	hash := head.Hash()
	return slices.ContainsFunc(proposals, func(m fleet.Marker) bool { return m.Hash() == hash }), err
}

// hasRunSince reports whether this life of the server led before a head was published.
func hasRunSince(ctx context.Context, q database.Querier, head fleet.Marker) (ran bool, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(tidemark.first_head() < $1, false)`, int64(head.U)).Scan(&ran)
	return ran, err
}
