package lease

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// A second machine has heard of every commit that a primary's server acknowledged under a lease: a replica, a partner or etcd. Each
// can name a life and a position. So a disk holds all those commits if its log, when that life ended, reached every such position.
// model/hearing.pml checks this rule.

// Unconfirmed is the code for a primary's server that has crashed with its machine, while the one that knows its last commit is away
// or has forgotten.
const Unconfirmed problem.Code = "disk_unconfirmed"

// replicaCatchesUp is how long a replica may seem to be ahead of a sound disk. It has then replayed the first records of the
// server's new life, and not yet the commit that names that life.
const replicaCatchesUp = 2 * time.Second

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
	return end.lack(heard.Through, "etcd"), nil
}

// FormerPrimaryLacks is Lacks for a server whose reign, that of role, has ended. It asks the partners too, and waits for none.
func FormerPrimaryLacks(ctx context.Context, env Env, q database.Querier, role fleet.Role, o Observation, incumbent store.Incumbent) (string, error) {
	lack, err := Lacks(ctx, q, o, incumbent)
	if lack == "" && err == nil {
		lack, _, err = lacksHeard(ctx, env, q, role, incumbent.Heard)
	}
	return lack, err
}

// lacksHeard says how a disk falls short of what its node's partners have heard in role's reign, or gives "" if it does not. It also
// gives what the candidates said. It needs nothing of etcd, which may have been restored: heard only names more whom to ask.
func lacksHeard(ctx context.Context, env Env, q database.Querier, role fleet.Role, heard store.Heard) (lack string, all []partner.Recollection, err error) {
	lastLeased, err := endOfLife(ctx, q, heard.Life)
	if err != nil {
		return "", nil, err
	}
	all = recall(ctx, env, role, heard)
	for _, said := range all {
		for _, note := range said.Notes {
			var signed bool
			if err := q.QueryRow(ctx, `SELECT tidemark.lease_signed($1, $2, $3, $4)`, note.Reign, note.Life, note.Through, note.Signature).Scan(&signed); err != nil {
				return "", nil, err
			}
			end, err := endOfLife(ctx, q, strconv.FormatInt(note.Life, 10))
			if err != nil {
				return "", nil, err
			}
			// A former partner keeps its last note. If a later life has had a lease, an operator may have consented to go on without that.
			if !signed || end.precedes(lastLeased) {
				continue
			}
			if lack := end.lack(fleet.LSN(note.Through), fmt.Sprintf("its partner %q", said.By)); lack != "" {
				return lack, nil, nil
			}
		}
	}
	return "", all, nil
}

// recall asks nobody for a caller who has no transport. That one only forecasts what the server's agent will find.
func recall(ctx context.Context, env Env, role fleet.Role, heard store.Heard) []partner.Recollection {
	if env.Transport == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	return partner.Recall(ctx, env.Config, env.Transport, role, env.Server, heard.Partners)
}

// lacksReplicated compares a disk with what the node's replicas have replayed on its timeline, and lists the servers that are silent.
// PostgreSQL would let a replica that is ahead of its leader acknowledge new commits that it does not have.
func lacksReplicated(ctx context.Context, env Env, q database.Querier, timeline uint32) (lack string, silent []string, err error) {
	servers := WardsOfAgent(env.Config, env.Server)
	for patience := time.Now().Add(replicaCatchesUp); ; {
		replicas := make([]replayed, len(servers))
		var all sync.WaitGroup
		for i, server := range servers {
			all.Go(func() { replicas[i] = askReplayed(ctx, server.As(env.Server.Login)) })
		}
		all.Wait()
		lack, silent = "", nil
		for i, replica := range replicas {
			if !replica.answers {
				silent = append(silent, string(servers[i].Name))
			}
			// On an earlier timeline a replica may be ahead of the one that was promoted, by commits that nobody was told of.
			if replica.timeline != timeline {
				continue
			}
			end, err := endOfLife(ctx, q, replica.life)
			if err != nil {
				return "", nil, err
			}
			// A life that is unknown here is another server's, on a timeline with the same number. etcd knows if it had a lease.
			if end.known && lack == "" {
				lack = end.lack(replica.through, fmt.Sprintf("its replica %q", servers[i].Name))
			}
		}
		if lack == "" || time.Now().After(patience) {
			return lack, silent, nil
		}
		if err := supervise.Pause(ctx, retryAfter); err != nil {
			return "", nil, err
		}
	}
}

// replayed is what a server says that it has of its leader's log. Only a replica has a timeline.
type replayed struct {
	answers  bool
	life     string
	through  fleet.LSN
	timeline uint32
}

func askReplayed(ctx context.Context, server config.Server) (r replayed) {
	ctx, cancel := context.WithTimeout(ctx, otherTimeout)
	defer cancel()
	conn, err := database.Connect(ctx, server, "admission")
	if err != nil {
		return r
	}
	defer database.Close(conn)
	if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		err = conn.QueryRow(ctx, `SELECT life, through, timeline FROM tidemark.lease_replayed()`).Scan(&r.life, &r.through, &r.timeline)
	}
	r.answers = err == nil || errors.Is(err, pgx.ErrNoRows)
	return r
}

// requireAllHeard refuses a server of the primary whose disk lacks a commit that a partner or a replica has heard of. It waits for one
// that is silent or has forgotten, if that may have heard of the last commits and the server's own machine cannot tell.
// confirmed says that no doubt is left.
func requireAllHeard(ctx context.Context, env Env, q database.Querier, role fleet.Role, candidate Observation, incumbent store.Incumbent) (confirmed bool, err error) {
	me, heard := candidate.Leader, incumbent.Heard
	last, err := endOfLife(ctx, q, heard.Life)
	if err != nil {
		return false, err
	}
	lack, said, err := lacksHeard(ctx, env, q, role, heard)
	doubt := doubtOfPartners(said, heard, incumbent.Leased.Server == me.Server)
	if err == nil && heard.Life == "" {
		doubt, err = doubtWithoutRecord(ctx, env, q, role, candidate, said)
	}
	// A replica that was promoted is itself the second machine. Asking would only wait for its old leader, which may be frozen.
	promoted := incumbent.Server != "" && incumbent.Timeline < me.Timeline
	if err == nil && lack == "" && !promoted && candidate.Side == fleet.Primary {
		var away []string
		lack, away, err = lacksReplicated(ctx, env, q, me.Timeline)
		if heard.Life != "" && incumbent.Leased.Server == me.Server && len(away) > 0 {
			doubt = cmp.Or(doubt, silence(away[0]))
		}
	}
	switch {
	case err != nil:
		return false, err
	case lack != "":
		return false, oldDisk(me.Server).WithDetail("It is refused because %s.", lack)
	case doubt != "" && !last.whole && !env.TakeDisk:
		return false, problem.New(Unconfirmed, "cannot admit server %q yet: its machine has restarted, and %s", me.Server, doubt).
			WithDetail("Nobody else knows whether the disk has the node's last commits.").
			WithHint(`Start what is away. If it or its disk is lost for good, run "tidemark unfence" to go on with the disk as it is.`)
	}
	return last.whole || doubt == "" && !slices.ContainsFunc(said, isSilent), nil
}
