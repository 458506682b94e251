package probe

import (
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/primary/ship"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Shipping describes the primary's side of the stream.
func Shipping(p ship.Progress) *wire.Shipping {
	s := &wire.Shipping{Connected: p.Connected, Shipped: int64(p.Shipped), DecodedBytes: p.DecodedBytes, SentBytes: p.SentBytes}
	// Any other end of a stream is the twin's doing, or the link's.
	code := database.ServerError(p.Err).Code
	if code != "" && !strings.HasPrefix(code, operatorIntervention) || problem.From(p.Err) != nil && !problem.Has(p.Err, problem.Unreachable) {
		s.Failure = Failure(p.Err)
	}
	return s
}

// Applying describes the standby's side.
func Applying(p session.Progress) *wire.Applying {
	a := &wire.Applying{
		Stage: string(p.Stage), Failure: Failure(p.Err), SilentMs: millisSince(p.Heard),
		Received: int64(p.Received), Applied: int64(p.Applied), SpoolBytes: p.SpoolBytes, SpoolFull: p.SpoolFull,
		Secured: int64(p.Secured), SecuredAlone: p.SecuredAlone, Spooled: int64(p.Spooled), CatchUpMs: p.CatchUp.Milliseconds(),
		BatchMs: millisSince(p.BatchBegan), LastBatchMs: p.LastBatchTook.Milliseconds(), Changes: p.Changes,
		Sessions: p.Sessions, Batches: p.Batches, ApplyMs: p.ApplyTime.Milliseconds(), RepeatedFailure: p.RepeatedFailure(),
	}
	if p.Stage == session.Copying {
		pace := p.Copy.Start.Until(time.Now(), p.Copy.Done, p.Copy.Total, p.Copy.Bytes)
		a.Copy = &wire.Copy{Stage: p.Copy.Stage, Done: p.Copy.Done, Total: p.Copy.Total, Rows: p.Copy.Rows, Bytes: p.Copy.Bytes, Reason: p.Gap,
			LastFailure: Failure(p.CopyErr), BytesPerS: pace.BytesPerSecond, LeftMs: pace.LeftMillis}
	}
	if w := p.Work; w.Statement != "" {
		a.Work = &wire.Work{Statement: redact.Statement(w.Statement), EndedMs: millisSince(w.Ended)}
		if w.Table != "" {
			a.Work.Table = w.Schema + "." + w.Table
		}
	}
	var all, most int64
	for schema, changes := range p.LastBatch {
		if all += changes; changes > most {
			a.BusiestShard, most = schema, changes
		}
	}
	a.BusiestShare = float32(most) / float32(max(all, 1))
	return a
}

// Scanning describes the verification of stored rows.
func Scanning(s verify.Scans) *wire.Chore {
	chore := &wire.Chore{Name: wire.ChoreVerify, Point: s.Point, Failure: Failure(s.Err)}
	if len(s.Quarantined) > 0 {
		d := s.Quarantined[0]
		chore.Failure = &wire.Failure{Code: string(problem.Diverged), Fact: d.String() + " is damaged, and in quarantine", Shard: d.Shard, Table: d.Table,
			Hint: `Run "tidemark repair". Until then reads of it at D, proofs and handoffs are refused.`}
	} else if len(s.Mismatches) > 0 {
		m := s.Mismatches[0]
		chore.Failure = &wire.Failure{Code: string(problem.Diverged), Fact: m.Subject() + " is damaged", Hint: m.Hint(), Shard: m.Shard, Table: m.Table}
		if m.Object != "" {
			chore.Failure.Fact = m.Subject() + " differs between the clusters"
		}
	}
	return chore
}
