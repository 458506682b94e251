package resolver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// How often the server is asked for parts that wait to be announced: as a rule, and for busyFor after it had one.
	announceIdleEvery = 50 * time.Millisecond
	announceBusyEvery = time.Millisecond
	busyFor           = 5 * time.Second
	// A connection for announcements lasts no longer than this. A home whose applications have filled it has only a few for
	// other machines, and resolvers and the renewers of its lease must get their turn.
	announceConnectionFor = time.Second
	// A home that has failed to take an announcement is left alone for this long.
	announceRetryAfter = 100 * time.Millisecond
)

// waitingPart is a transaction whose PREPARE waits until its home knows who may decide it: see extension/src/commit/announce.c.
type waitingPart struct {
	Xid      int64
	GID      string
	Speakers []string // the roles that checkDecider would accept
}

// announced is the end of one call to a home. If the call failed it has no parts, and they are listed again.
type announced struct {
	home    fleet.NodeName
	xids    []int64
	decided []bool
}

// courier carries the announcements for one home. While it is away, only the goroutine of that call may use its home.
type courier struct {
	home
	away        bool
	connectedAt time.Time
}

// announce tells homes about the parts that are about to be prepared here, until ctx ends or the server fails. Each home has at
// most one call under way, so one that is down delays only its own transactions.
func (env Env) announce(ctx context.Context) error {
	local, err := database.Connect(ctx, env.Server, "resolver")
	if err != nil {
		return err
	}
	defer database.Close(local)
	couriers := map[fleet.NodeName]*courier{}
	results := make(chan announced, len(env.Members))
	var calls sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		calls.Wait()
		for _, c := range couriers {
			c.close()
		}
	}()

	var lastBusy time.Time
	for {
		waiting, err := listWaiting(ctx, local)
		if err != nil {
			return err
		}
		for name, parts := range waiting {
			lastBusy = time.Now()
			if !slices.Contains(env.Members, name) {
				// There is nobody to tell. refuseStrays rolls these back.
				if err := release(ctx, local, announced{xids: xidsOf(parts), decided: make([]bool, len(parts))}); err != nil {
					return err
				}
				continue
			}
			if couriers[name] == nil {
				couriers[name] = &courier{home: home{node: env.Cluster.Node(name)}}
			}
			c := couriers[name]
			if !c.away {
				c.away = true
				calls.Go(func() { results <- env.carry(ctx, c, name, parts) })
			}
		}

		pause := announceIdleEvery
		if time.Since(lastBusy) < busyFor {
			pause = announceBusyEvery
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		case result := <-results:
			couriers[result.home].away = false
			if err := release(ctx, local, result); err != nil {
				return err
			}
		}
		for _, c := range couriers {
			if !c.away && time.Since(c.connectedAt) > announceConnectionFor {
				c.close()
			}
		}
	}
}

// listWaiting sorts as list does, so that calls to a home cannot deadlock.
func listWaiting(ctx context.Context, local *pgx.Conn) (map[fleet.NodeName][]waitingPart, error) {
	rows, _ := local.Query(ctx, `
		SELECT xid, gid, ARRAY(SELECT rolname::text FROM pg_roles r WHERE pg_has_role(r.oid, owner, 'MEMBER'))
		FROM tidemark.unannounced_parts() ORDER BY gid`)
	parts, err := pgx.CollectRows(rows, pgx.RowToStructByPos[waitingPart])
	byHome := map[fleet.NodeName][]waitingPart{}
	for _, p := range parts {
		name, _ := homeOf(p.GID)
		byHome[name] = append(byHome[name], p)
	}
	return byHome, err
}

func xidsOf(parts []waitingPart) (xids []int64) {
	for _, p := range parts {
		xids = append(xids, p.Xid)
	}
	return xids
}

// carry makes one call to a home.
func (env Env) carry(ctx context.Context, c *courier, name fleet.NodeName, parts []waitingPart) announced {
	if c.conn == nil {
		c.connectedAt = time.Now()
	}
	decided, err := askLeader(ctx, &c.home, func(ctx context.Context, conn *pgx.Conn) ([]bool, error) {
		rows, _ := conn.Query(ctx, `
			SELECT tidemark.peer_announce("GID", "Speakers") FROM json_to_recordset($1) AS part ("GID" text, "Speakers" text[])`, parts)
		return pgx.CollectRows(rows, pgx.RowTo[bool])
	})
	if err != nil || len(decided) != len(parts) {
		env.Log.Debug("could not announce transactions to their home", "home", name, "error", err)
		_ = supervise.Pause(ctx, announceRetryAfter)
		return announced{home: name}
	}
	return announced{home: name, xids: xidsOf(parts), decided: decided}
}

// release lets the parts go on to their PREPARE, or fail.
func release(ctx context.Context, local *pgx.Conn, a announced) error {
	_, err := local.Exec(ctx, `SELECT tidemark.part_announced(xid, decided) FROM unnest($1::bigint[], $2::boolean[]) AS part (xid, decided)`,
		a.xids, a.decided)
	return err
}
