package wire

import (
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/stale"
)

// NewPosition converts to a message.
func NewPosition(p fleet.Position) *Position {
	return &Position{U: int64(p.U), Resume: uint64(p.Resume), Mark: int64(p.Anchor.Resolved), MarkLsn: uint64(p.Anchor.LSN)}
}

// Value converts from a message.
func (p *Position) Value() fleet.Position {
	return fleet.Position{
		U: fleet.Timestamp(p.GetU()), Resume: fleet.LSN(p.GetResume()),
		Anchor: fleet.Mark{Resolved: fleet.Timestamp(p.GetMark()), LSN: fleet.LSN(p.GetMarkLsn())},
	}
}

// NewMarker converts to a message.
func NewMarker(m fleet.Marker) *Marker {
	message := &Marker{
		Number: m.Number, Epoch: uint64(m.Epoch), U: int64(m.U), D: int64(m.D), TimeUs: m.Time.UnixMicro(),
		Nodes: uint32(m.Nodes), Checksum: m.Checksum[:], Previous: m.Previous[:], BackTo: m.BackTo, Skipped: m.Skipped,
		LostUntil: int64(m.LostUntil), Departs: m.Departs,
	}
	if m.Commits != (fleet.Digest{}) {
		message.Commits = m.Commits[:]
	}
	return message
}

// Value converts from a message.
func (m *Marker) Value() fleet.Marker {
	return fleet.Marker{
		Number: m.GetNumber(), Epoch: fleet.Epoch(m.GetEpoch()), U: fleet.Timestamp(m.GetU()), D: fleet.Timestamp(m.GetD()),
		Time: fleet.Timestamp(m.GetTimeUs()).Time(), Nodes: int(m.GetNodes()),
		Checksum: fleet.DigestFrom(m.GetChecksum()), Previous: fleet.DigestFrom(m.GetPrevious()), BackTo: m.GetBackTo(), Skipped: m.GetSkipped(),
		Commits: fleet.DigestFrom(m.GetCommits()), LostUntil: fleet.Timestamp(m.GetLostUntil()), Departs: m.GetDeparts(),
	}
}

// Version converts from a message.
func (p *Pins) Version() fleet.RoleVersion {
	return fleet.RoleVersion{
		Identity: p.GetIdentity(), Since: fleet.Epoch(p.GetIdentitySince()), Epoch: fleet.Epoch(p.GetHighestEpoch()),
		Reign: fleet.Epoch(p.GetReign()), Changes: int(p.GetChanges()),
	}
}

// Witness gives the pins as the word of a server.
func (p *Pins) Witness(name string, node fleet.NodeName) stale.Witness {
	return stale.Witness{
		Name: name, Node: node, Pinned: p.Version(), Point: p.GetPoint(), LeasedFrom: p.GetEtcdCluster(),
		Led: fleet.Led{Reign: fleet.Epoch(p.GetLedReign()), IdentityAt: fleet.Timestamp(p.GetLedIdentityAt())},
	}
}

// Outdates is database.Pins.Outdates.
func (p *Pins) Outdates(role fleet.Role) bool {
	return stale.Judge(stale.Etcd{Role: role, Head: fleet.Marker{Number: p.GetPoint()}}, stale.Anyone(), p.Witness("", "")).Stale
}
