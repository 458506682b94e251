package archiver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/statedir"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A base snapshot takes hours. So it notes in state_dir what it has stored, and goes on from there after a restart, or an outage of
// the archive. Only the tables that were being read start again. The notes need not be right, since the sums and the parts are checked in the end.

// attempt is the note that names the snapshot. Each share of its first round has one of its own.
type attempt struct {
	Base      archive.Base `json:"base"`
	Reign     fleet.Epoch  `json:"reign"`
	ClosesGap bool         `json:"closes_gap"`
	// Manifest has no parts.
	Manifest []byte `json:"manifest"`
	// Rounds is how many have begun, and so have named parts.
	Rounds int `json:"rounds"`
}

func (a *Archiver) attemptFile(name string) string {
	return filepath.Join(a.config.StateDir, string(a.server.Name), "base", name)
}

const attemptName = "attempt.json"

func (a *Archiver) lastAttempt() *attempt {
	return statedir.ReadNote[attempt](a.attemptFile(attemptName))
}

func (a *Archiver) forgetAttempt() error {
	return errors.Join(os.RemoveAll(a.attemptFile("")), durable.SyncFolder(a.attemptFile("..")))
}

// begin goes on with the last attempt if that is still of use, and else describes a new one.
func (t *baseTaker) begin(ctx context.Context, reign fleet.Epoch, earliest archive.Point) error {
	if resumed, err := t.resume(ctx, reign); err != nil || resumed {
		return err
	}
	if err := t.forgetAttempt(); err != nil {
		return err
	}
	if err := t.describe(ctx, earliest.U); err != nil {
		return err
	}
	manifest, err := proto.Marshal(t.manifest)
	t.attempt = &attempt{Base: t.base, Reign: reign, ClosesGap: t.closesGap, Manifest: manifest}
	return err
}

func (t *baseTaker) resume(ctx context.Context, reign fleet.Epoch) (bool, error) {
	last, manifest := t.lastAttempt(), &wire.BaseManifest{}
	if last == nil || last.Reign != reign || last.ClosesGap != t.closesGap || proto.Unmarshal(last.Manifest, manifest) != nil {
		return false, nil
	}
	at := last.Base.At
	if stop, err := firstStop(ctx, t.conn, at.U); err != nil || stop != at {
		return false, err
	}
	if intact, err := historyLeadsFrom(ctx, t.conn, at.U); err != nil || !intact {
		return false, err
	}
	contents, err := history.ContentsAt(ctx, t.conn, at.U)
	if err != nil {
		return false, err
	}
	t.attempt, t.base, t.manifest, t.contents = last, last.Base, manifest, contents
	files, _ := os.ReadDir(t.attemptFile(""))
	for _, file := range files {
		if s := statedir.ReadNote[share](t.attemptFile(file.Name())); s != nil && len(s.Tables) > 0 && file.Name() == shareName(*s) {
			t.resumed = append(t.resumed, *s)
		}
	}
	t.log.Info("the base snapshot goes on where it stopped", "point", at.Number, "scans", len(t.resumed))
	return true, nil
}

func historyLeadsFrom(ctx context.Context, q database.Querier, u fleet.Timestamp) (intact bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.batches WHERE u = $1) AND NOT EXISTS (SELECT FROM tidemark.batches WHERE u > $1 AND opens)
		   AND EXISTS (SELECT FROM tidemark.node WHERE side = 'standby')`, int64(u)).Scan(&intact)
	return intact, err
}

// newRound gives one whose parts have names of their own. Only the shares of the first are noted.
func (t *baseTaker) newRound(number int) (*round, error) {
	r := &round{baseTaker: t, number: number}
	if t.attempt == nil {
		return r, nil
	}
	if r.number, r.isNoted = t.attempt.Rounds, number == 0; r.isNoted {
		r.shares = t.resumed
	}
	t.attempt.Rounds++
	if err := os.MkdirAll(t.attemptFile(""), 0o700); err != nil {
		return nil, err
	}
	return r, statedir.WriteNote(t.attemptFile(attemptName), t.attempt)
}

func shareName(s share) string { return fmt.Sprintf("%d.json", s.Tables[0]) }

func (r *round) noteShare(s share) {
	if !r.isNoted {
		return
	}
	if err := statedir.WriteNote(r.attemptFile(shareName(s)), &s); err != nil {
		r.log.Warn("could not note how far the base snapshot has come", "error", err)
	}
}
