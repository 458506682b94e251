package schema

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A dump carries the fingerprint of the server that it was taken from. The loader stores that as its last step, and the step compares
// it with what the others have built. Like any step it is struck off once it has passed, so a load that was interrupted neither skips
// it, nor repeats it after later migrations have been replayed.

// kindProof is the kind of that step. Its text is the fingerprint in base64.
const kindProof = "FINGERPRINT"

// The details of findings about objects.
const (
	OnPrimaryOnly  = "The primary has it, and the standby does not."
	NotBuilt       = "The primary's catalog has it, and the standby's does not."
	OnStandbyOnly  = "The standby has it, and the primary does not."
	BuiltOtherwise = "The standby's catalog has it otherwise than the primary's, so it may give other answers there."
)

// BlamesDump reports whether a finding with this detail is about an object that only the fingerprint shows to be wrong or missing.
func BlamesDump(detail string) bool { return detail == BuiltOtherwise || detail == NotBuilt }

// Detail is for a standby that was compared with its primary.
func (d Difference) Detail() string {
	switch {
	case d.Missing:
		return NotBuilt
	case d.Extra:
		return OnStandbyOnly
	}
	return BuiltOtherwise
}

// mostNoted bounds the findings that a load records, since every shard may have the same one.
const mostNoted = 50

// Proof is the outcome of that step.
type Proof struct {
	Differences []Difference
	// NotCompared is a sentence on what the fingerprint could not show on this server, or is empty.
	NotCompared string
}

// StoreDump keeps a dump's steps on the server, with the one that proves them.
func StoreDump(ctx context.Context, tx pgx.Tx, dump *wire.CopySchema) error {
	if dump.Fingerprint == nil {
		return storeSteps(ctx, tx, dump.Steps)
	}
	encoded, err := proto.Marshal(dump.Fingerprint)
	if err != nil {
		return err
	}
	return storeSteps(ctx, tx, append(slices.Clip(dump.Steps), &wire.CopyStep{Kind: kindProof, Sql: base64.StdEncoding.EncodeToString(encoded)}))
}

func (l *Loader) prove(ctx context.Context, s step) error {
	original := &wire.Fingerprint{}
	encoded, err := base64.StdEncoding.DecodeString(s.SQL)
	if err != nil || proto.Unmarshal(encoded, original) != nil {
		return problem.New(problem.Corrupt, "could not parse the schema's fingerprint in tidemark.copy_steps")
	}
	var built *wire.Fingerprint
	if err := pgx.BeginTxFunc(ctx, l.Workers[0], pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) (err error) {
		built, err = Fingerprint(ctx, tx, original.OwnRoles, original)
		return err
	}); err != nil {
		return err
	}
	proof := Proof{Differences: Differences(original, built)}
	if !Comparable(original, built) {
		proof.NotCompared = "The schema was not compared with its fingerprint, which another release of Tidemark has taken by other rules."
	} else if original.Major != built.Major {
		proof.NotCompared = fmt.Sprintf("The schema comes from PostgreSQL %d, so its privileges and what its expressions call were not compared.", original.Major)
	}
	statements := l.Term.Statements()
	if l.Judge == nil {
		l.queueFindings(statements, proof.Differences)
	} else if err := l.Judge(ctx, proof); err != nil {
		return err
	}
	statements.Queue(`DELETE FROM tidemark.copy_steps WHERE number <= $1`, s.Number) // with those that were left out
	if err := l.Workers[0].SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	l.ran(1)
	return nil
}

// queueFindings records differences as "tidemark verify --schemas" would, so that the status shows them and a switchover looks again.
// The load has emptied tidemark.scans when it began.
func (l *Loader) queueFindings(statements *pgx.Batch, found []Difference) {
	if len(found) == 0 {
		return
	}
	if len(found) > mostNoted && slices.ContainsFunc(found, func(d Difference) bool { return !d.Extra }) {
		found = slices.DeleteFunc(found, func(d Difference) bool { return d.Extra }) // a failover must hear of the others
	}
	var findings []map[string]string
	for _, d := range found[:min(len(found), mostNoted)] {
		l.Log.Error("the dump could not rebuild an object as it was", "object", d.String(), "objects", len(found))
		findings = append(findings, map[string]string{"node": string(l.Server.Node), "in": "schema", "shard": d.Schema, "object": d.String(), "detail": d.Detail()})
	}
	statements.Queue(`
		INSERT INTO tidemark.scans AS s (reign, finished, mismatches, good_point) SELECT reign, $1, $2, 0 FROM tidemark.node WHERE side = 'standby'
		ON CONFLICT (singleton) DO UPDATE SET mismatches = s.mismatches || excluded.mismatches`, time.Time{}, findings)
	// A dump of this server would archive the wrong object with a fingerprint that fits it. This row has the primary dumped instead.
	statements.Queue(`INSERT INTO tidemark.hand_changes VALUES (pg_current_xact_id(), false)`)
}
