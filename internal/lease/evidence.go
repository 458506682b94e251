package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// replicaCatchesUp is how long a replica may seem to be ahead of a sound disk. It has then replayed the first records of the
// server's new life, and not yet the commit that names that life.
const replicaCatchesUp = 2 * time.Second

// JudgeDisk asks everybody who may know of a commit from role's reign that the disk of q's server lacks. o and incumbent are of that server and
// that reign. Without a transport in env it asks no partner, and those that etcd names count as silent.
func JudgeDisk(ctx context.Context, env Env, q database.Querier, role fleet.Role, o Observation, incumbent store.Incumbent) (Verdict, error) {
	return newInquiry(env, q, role, o, incumbent).judge(ctx)
}

// inquiry gathers the evidence on one disk, and decides nothing.
type inquiry struct {
	evidence
	env  Env
	q    database.Querier
	role fleet.Role
	// hasChecksums says that the server's extension has format 5.
	hasChecksums bool
}

func newInquiry(env Env, q database.Querier, role fleet.Role, o Observation, incumbent store.Incumbent) *inquiry {
	return &inquiry{evidence: evidence{reign: role.Reign, disk: o, incumbent: incumbent, lives: map[string]life{}}, env: env, q: q, role: role}
}

// judge asks no other machine about a disk that is known to be lacking, since its agent keeps trying.
func (i *inquiry) judge(ctx context.Context) (Verdict, error) {
	if err := i.readRecords(ctx); err != nil {
		return Verdict{}, err
	}
	if v := i.verdict(); v.Finding == Lacking {
		return v, nil
	}
	// A partner in the other region is asked only if a record names it.
	return i.judgeBy(ctx, recall(ctx, i.env, i.role, *cmp.Or(i.unadmitted, &i.incumbent.Heard)))
}

// judgeBy takes the partners' answers, in place of any earlier ones, and asks the replicas.
func (i *inquiry) judgeBy(ctx context.Context, said []partner.Recollection) (Verdict, error) {
	if err := i.readNotes(ctx, said); err != nil {
		return Verdict{}, err
	}
	// A promotion begins a timeline on which nobody can be ahead. Asking would only wait for the old leader, which may be frozen.
	promoted := i.incumbent.Server != "" && i.incumbent.Timeline < i.disk.Leader.Timeline
	if i.disk.Side == fleet.Primary && !promoted && i.verdict().Finding != Lacking {
		if err := i.askReplicas(ctx); err != nil {
			return Verdict{}, err
		}
	}
	return i.verdict(), nil
}

// readRecords has the disk say how it stands to all that etcd has of its node.
func (i *inquiry) readRecords(ctx context.Context) (err error) {
	in := i.incumbent
	if i.hasChecksums, err = database.Updated(ctx, i.q); err != nil {
		return err
	}
	if err := i.readSecured(ctx); err != nil { // before the marks, which go on rising
		return err
	}
	names := []string{in.Leased.Incarnation, in.Heard.Life}
	if i.secured != 0 {
		names = append(names, in.Incarnation)
	}
	if err := i.readLives(ctx, names...); err != nil {
		return err
	}
	i.recorded = heardOf{by: "etcd", life: in.Heard.Life, through: in.Heard.Through}
	if i.recorded.differs, err = i.differs(ctx, i.recorded, in.Heard.Checksum); err != nil {
		return err
	}
	if in.Heard.Life == "" && i.disk.Side == fleet.Primary && !i.disk.Leased {
		return i.readOwnRecord(ctx)
	}
	return i.show(ctx, in.Heard.Note)
}

func (i *inquiry) readSecured(ctx context.Context) error {
	if i.incumbent.Ceiling == 0 || i.incumbent.Incarnation == "" { // after a rebuild, the ceiling stands for the ledger's head
		return nil
	}
	now, err := i.env.Store.Standing(ctx, i.role.Epoch)
	if err != nil {
		return err
	}
	covered := !slices.Contains(now.Role.Uncovered(now.Head.Marker, now.Head.Under), i.env.Server.Node)
	if covered && now.Role.Reign == i.reign && now.Secured.Through > i.role.Base.U {
		i.secured = now.Secured.Through
	}
	return nil
}

func (i *inquiry) readLives(ctx context.Context, names ...string) error {
	for _, name := range names {
		if _, known := i.lives[name]; known || name == "" {
			continue
		}
		var l life
		err := i.q.QueryRow(ctx, `SELECT ended_at, whole, tidemark.lease_life($1) FROM tidemark.lease_life_end($1)`, name).
			Scan(&l.end, &l.whole, &l.lastMark)
		if err == nil {
			i.lives[name] = l
		} else if !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
	}
	return nil
}

// readOwnRecord is for an etcd that knows of no renewal.
func (i *inquiry) readOwnRecord(ctx context.Context) error {
	var last string
	var edition int64
	err := i.q.QueryRow(ctx, `SELECT partner, edition FROM tidemark.lease_disk_in_doubt()`).Scan(&last, &edition)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	i.unadmitted = &store.Heard{}
	if last != "" {
		i.unadmitted = &store.Heard{Partners: []string{last}, Editions: map[string]int64{last: edition}}
	}
	if i.disk.Epoch == 0 && len(WardsOfAgent(i.env.Config, i.env.Server)) == 0 {
		i.wroteAlone, err = database.Waived(ctx, i.q)
	}
	return err
}

// show has the server recognise notes as its own, if the life that had the last lease goes on. See recognise.go.
func (i *inquiry) show(ctx context.Context, serials ...[]byte) error {
	if !i.lastLeased().goesOn() {
		return nil
	}
	own, err := madeNotes(ctx, i.q, serials...)
	i.takenBack = i.takenBack || err == nil && !own
	return err
}

// differs compares the log of a life that has ended with a checksum that was taken while it ran. Either checksum is 0 if it was not to be had:
// see extension/src/node/log_checksum.c.
func (i *inquiry) differs(ctx context.Context, h heardOf, told int32) (differs bool, err error) {
	if end := i.lives[h.life].end; !i.hasChecksums || told == 0 || end == nil || *end < h.through {
		return false, nil
	}
	err = i.q.QueryRow(ctx, `SELECT tidemark.lease_log_checksum($1) NOT IN (0, $2)`, int64(h.through), told).Scan(&differs)
	return differs, err
}

func (i *inquiry) readNotes(ctx context.Context, said []partner.Recollection) error {
	i.said, i.notes = said, nil
	for _, r := range said {
		if err := i.show(ctx, r.Serials...); err != nil {
			return err
		}
		for _, note := range r.Notes {
			if err := i.readNote(ctx, r.By, note); err != nil {
				return err
			}
		}
	}
	return nil
}

// readNote passes over a note that no server of the node has signed.
func (i *inquiry) readNote(ctx context.Context, by string, note partner.Recalled) (err error) {
	var signed, aheadCounts bool
	if err := i.q.QueryRow(ctx, `SELECT tidemark.lease_signed($1, $2, $3, $4), tidemark.lease_may_lack($1, $2, $5)`,
		note.Reign, note.Life, note.Through, note.Signature, note.Ahead[:]).Scan(&signed, &aheadCounts); err != nil || !signed {
		return err
	}
	h := heardOf{by: fmt.Sprintf("its partner %q", by), life: strconv.FormatInt(note.Life, 10), through: fleet.LSN(note.Through)}
	if aheadCounts {
		h.ahead = fleet.LSN(note.Ahead.Position())
	}
	if err := i.readLives(ctx, h.life); err != nil {
		return err
	}
	var told int32
	if i.hasChecksums {
		if err := i.q.QueryRow(ctx, `SELECT tidemark.lease_noted_checksum($1, $2, $3, $4)`, note.Reign, note.Life, note.Through, note.Signature).Scan(&told); err != nil {
			return err
		}
	}
	h.differs, err = i.differs(ctx, h, told)
	i.notes = append(i.notes, h)
	return err
}

func (i *inquiry) askReplicas(ctx context.Context) error {
	for patience := time.Now().Add(replicaCatchesUp); ; {
		i.replicas = askEachOther(ctx, i.env, askReplayed)
		for _, r := range i.replicas {
			if err := i.readLives(ctx, r.life); err != nil {
				return err
			}
		}
		if i.lacksReplicated() == "" || time.Now().After(patience) {
			return nil
		}
		if err := supervise.Pause(ctx, retryAfter); err != nil {
			return err
		}
	}
}

// recall needs nothing of etcd, which may have been restored: heard only names more whom to ask.
// It asks nobody for a caller who has no transport.
func recall(ctx context.Context, env Env, role fleet.Role, heard store.Heard) []partner.Recollection {
	if env.Transport == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	return partner.Recall(ctx, env.Config, env.Transport, role, env.Server, heard.Partners)
}
