package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A second machine has heard of every commit that a primary's server acknowledged under a lease: the node's partner, or etcd. Each
// can name a life and a position. So a disk holds all those commits if its log, when that life ended, reached every such position.
// That goes for any disk, whether its server was restarted or promoted, and whether it is to lead or to list what a failover lost.
// model/hearing.pml checks this rule.

// Unconfirmed is the code for a primary's server whose last life went down with its machine, while the one that knows its last commit is away
// or has forgotten.
const Unconfirmed problem.Code = "disk_unconfirmed"

// lifeEnd is what a disk knows of the end of a life.
type lifeEnd struct {
	// known says that the life has written to this disk.
	known bool
	// at is nil if the life goes on, or ended under a release that did not note where.
	at *fleet.LSN
	// whole says that the machine itself can tell that no commit of that life is missing.
	whole bool
}

func endOfLife(ctx context.Context, q database.Querier, life string) (end lifeEnd, err error) {
	if life == "" {
		return end, nil
	}
	err = q.QueryRow(ctx, `SELECT true, ended_at, whole FROM tidemark.lease_life_end($1)`, life).Scan(&end.known, &end.at, &end.whole)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return end, err
}

func (e lifeEnd) goesOn() bool { return e.at == nil && e.whole }

// lack says how the disk falls short of a position of the life that somebody has heard of, or gives "" if it does not.
func (e lifeEnd) lack(through fleet.LSN, by string) string {
	switch {
	case !e.known:
		return fmt.Sprintf("its disk has nothing of a life of its node that %s has heard from", by)
	case e.at != nil && *e.at < through:
		return fmt.Sprintf("its log ended at %v, and %s has heard of commits up to %v", *e.at, by, through)
	}
	return ""
}

// precedes reports whether the disk has this life before another.
func (e lifeEnd) precedes(other lifeEnd) bool {
	return e.known && other.known && e.at != nil && (other.at == nil || *e.at < *other.at)
}

// lacksRecorded compares a disk with the position that etcd has.
func lacksRecorded(ctx context.Context, q database.Querier, heard store.Heard) (string, error) {
	if heard.Life == "" {
		return "", nil
	}
	end, err := endOfLife(ctx, q, heard.Life)
	if err != nil {
		return "", err
	}
	if end.goesOn() {
		return lacksOwnNotes(ctx, q, heard.Note)
	}
	return end.lack(heard.Through, "etcd"), nil
}

// FormerPrimaryLacks is Lacks for a server whose reign, that of role, has ended. It asks the partners and the replicas too. A disk
// for which nobody can vouch any more counts as lacking. While one who could is silent, the error has the code Unconfirmed.
func FormerPrimaryLacks(ctx context.Context, env Env, q database.Querier, role fleet.Role, o Observation, incumbent store.Incumbent) (string, error) {
	if lack, err := Lacks(ctx, q, o, incumbent); lack != "" || err != nil {
		return lack, err
	}
	found, err := inquire(ctx, env, q, role, o, incumbent, recall(ctx, env, role, incumbent.Heard))
	if err == nil && found.doubt.passing && !env.TakeDisk {
		return "", problem.New(Unconfirmed, "cannot tell yet whether server %q has all that its node acknowledged: its machine has restarted, and %s", env.Server.Name, found.doubt.why).
			WithHint("Start what is away. If its machine is lost for good, start it on another.")
	}
	return cmp.Or(found.lack, found.doubt.why), err
}

// lacksHeard says how a disk falls short of what its node's partners say that they have heard, or gives "" if it does not.
//
// A note may also tell of log that was still on its way to the replicas. A disk that ends within that part is sound if it was one of
// those replicas, and has run ever since. For any other the answer is a doubt, which only an operator can settle. model/overlap.pml
// checks this rule.
func lacksHeard(ctx context.Context, q database.Querier, o Observation, incumbent store.Incumbent, all []partner.Recollection) (lack string, ahead doubt, err error) {
	lastLeased, err := endOfLife(ctx, q, incumbent.Heard.Life)
	if err != nil {
		return "", doubt{}, err
	}
	for _, said := range all {
		if lastLeased.goesOn() {
			if lack, err := lacksOwnNotes(ctx, q, said.Serials...); lack != "" || err != nil {
				return lack, doubt{}, err
			}
		}
		for _, note := range said.Notes {
			var signed bool
			if err := q.QueryRow(ctx, `SELECT tidemark.lease_signed($1, $2, $3, $4)`, note.Reign, note.Life, note.Through, note.Signature).Scan(&signed); err != nil {
				return "", doubt{}, err
			}
			end, err := endOfLife(ctx, q, strconv.FormatInt(note.Life, 10))
			if err != nil {
				return "", doubt{}, err
			}
			// A former partner keeps its last note. If a later life has had a lease, an operator may have consented to go on without that.
			if !signed || end.precedes(lastLeased) {
				continue
			}
			by := fmt.Sprintf("its partner %q", said.By)
			if lack := end.lack(fleet.LSN(note.Through), by); lack != "" {
				return lack, doubt{}, nil
			}
			if short := end.lack(fleet.LSN(note.Ahead.Position()), by); short != "" && (!end.whole || rivalMayGoOn(o, incumbent)) {
				if may, err := mayLack(ctx, q, note); err != nil {
					return "", doubt{}, err
				} else if may {
					ahead.why = short + ", which it may have confirmed before it last restarted"
				}
			}
		}
	}
	return "", ahead, nil
}

// mayLack is for a disk that ends between a note's two positions.
func mayLack(ctx context.Context, q database.Querier, note partner.Recalled) (may bool, err error) {
	err = q.QueryRow(ctx, `SELECT tidemark.lease_may_lack($1, $2, $3)`, note.Reign, note.Life, note.Ahead[:]).Scan(&may)
	return may, err
}

// recall needs nothing of etcd, which may have been restored: heard only names more whom to ask.
// It asks nobody for a caller who has no transport. That one only forecasts what the server's agent will find.
func recall(ctx context.Context, env Env, role fleet.Role, heard store.Heard) []partner.Recollection {
	if env.Transport == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	return partner.Recall(ctx, env.Config, env.Transport, role, env.Server, heard.Partners)
}

// findings are what the other machines say of a disk.
type findings struct {
	// lack says how it falls short. The rest is then not filled in.
	lack string
	// whole says that its own machine can tell that it has every commit. There is then no doubt.
	whole bool
	doubt doubt
	// unanimous says that every candidate has answered, also those that etcd does not name.
	unanimous bool
	// ofReplicas says why a replica may be ahead of it.
	ofReplicas doubt
}

// inquire asks everybody who may know of a commit that a primary's disk lacks. said is what the partners have answered.
func inquire(ctx context.Context, env Env, q database.Querier, role fleet.Role, o Observation, incumbent store.Incumbent, said []partner.Recollection) (found findings, err error) {
	heard := incumbent.Heard
	lack, ahead, err := lacksHeard(ctx, q, o, incumbent, said)
	if lack != "" || err != nil {
		return findings{lack: lack}, err
	}
	// A promotion begins a timeline on which nobody can be ahead. Asking would only wait for the old leader, which may be frozen.
	if promoted := incumbent.Server != "" && incumbent.Timeline < o.Leader.Timeline; o.Side == fleet.Primary && !promoted {
		if lack, found.ofReplicas, err = lacksReplicated(ctx, env, q, o.Leader.Timeline); lack != "" || err != nil {
			return findings{lack: lack}, err
		}
	}
	if ahead.why != "" {
		return findings{doubt: ahead}, nil
	}
	last, err := endOfLife(ctx, q, heard.Life)
	if last.whole || err != nil {
		return findings{whole: last.whole}, err
	}
	// Only a replica that has followed this very server can be ahead of it.
	if heard.Life == "" || incumbent.Leased.Server != o.Leader.Server {
		found.ofReplicas = doubt{}
	}
	found.unanimous = !slices.ContainsFunc(said, isSilent)
	if heard.Life == "" {
		found.doubt, err = doubtWithoutRecord(ctx, env, q, role, o, said)
	} else {
		found.doubt = doubtOfPartners(said, heard)
	}
	return found, err
}

// requireAllHeard refuses a server of the primary whose disk lacks a commit that a partner or a replica has heard of. It waits for one
// that is silent or has forgotten, if that may have heard of the last commits and the server's own machine cannot tell.
// confirmed says that no doubt is left.
func requireAllHeard(ctx context.Context, env Env, q database.Querier, role fleet.Role, candidate Observation, incumbent store.Incumbent, said []partner.Recollection) (confirmed bool, err error) {
	me := candidate.Leader.Server
	found, err := inquire(ctx, env, q, role, candidate, incumbent, said)
	why := cmp.Or(found.doubt.why, found.ofReplicas.why)
	// A machine that runs both servers took the disk for whole at the promotion, which says nothing of later commits.
	if d := doubtOfPartners(said, incumbent.Heard); d.passing && rivalMayGoOn(candidate, incumbent) {
		why = d.why
	}
	switch {
	case err != nil:
		return false, err
	case found.lack != "":
		return false, oldDisk(me).WithDetail("It is refused because %s.", found.lack)
	case why != "" && !env.TakeDisk:
		event := "its machine has restarted"
		if last := incumbent.Leased.Server; last != "" && last != me {
			event = fmt.Sprintf("it takes over from %q", last)
		}
		return false, problem.New(Unconfirmed, "cannot admit server %q yet: %s, and %s", me, event, why).
			WithDetail("Nobody else knows whether the disk has the node's last commits.").
			WithHint(`Start what is away. If it or its disk is lost for good, run "tidemark unfence" to go on with the disk as it is.`)
	}
	return found.whole || why == "" && found.unanimous, nil
}
