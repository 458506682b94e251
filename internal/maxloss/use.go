package maxloss

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// askTimeout bounds a command's wait for the primary's servers.
const askTimeout = 5 * time.Second

// MayBeLost follows each sentence in which a command says that it gives up commits below the secured watermark. No record says which
// of them had the setting.
const MayBeLost = "That includes any that were acknowledged under tidemark.max_loss."

// use is what a server says of tidemark.max_loss.
type use struct {
	// askedLately says that a transaction has asked for it in the last ten minutes, and byDefault that a role or the database sets it.
	askedLately, byDefault bool
	suspended              bool
}

// matters reports whether commits would be refused if the watermark stopped.
func (s use) matters() bool { return s.askedLately || s.byDefault }

// readUse asks a server.
func readUse(ctx context.Context, q database.Querier) (s use, err error) {
	err = q.QueryRow(ctx, `
		SELECT asked_lately, suspended,
		       EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) setting
		               WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
		                 AND setting ~* '^tidemark\.max_loss=(?!off$|-1$)')
		FROM tidemark.max_loss_state()`).Scan(&s.askedLately, &s.suspended, &s.byDefault)
	return s, err
}

// nodesWhere lists the primary's nodes whose leaders answer in time, and meet a condition.
func nodesWhere(ctx context.Context, cfg *config.Config, role fleet.Role, condition func(use) bool) (nodes []fleet.NodeName) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range role.Nodes {
		asking.Go(func() {
			conn, _, err := database.ConnectLeader(ctx, cfg.Cluster(role.Primary).Node(node), "max_loss")
			if err != nil {
				return
			}
			defer database.Close(conn)
			if state, err := readUse(ctx, conn); err == nil && condition(state) {
				mu.Lock()
				defer mu.Unlock()
				nodes = append(nodes, node)
			}
		})
	}
	asking.Wait()
	slices.Sort(nodes)
	return nodes
}

// Object refuses a command that stops the secured watermark, if that would stop an application's commits. deed is such as "copy a node again".
func Object(ctx context.Context, cfg *config.Config, s *store.Store, role fleet.Role, deed string) error {
	users := nodesWhere(ctx, cfg, role, use.matters)
	if len(users) == 0 {
		return nil
	}
	record, err := s.Suspensions(ctx)
	if err != nil || record.InForce(role.Reign) != nil {
		return err
	}
	return problem.New(problem.Refused, "cannot %s: that stops the secured watermark, and commits with tidemark.max_loss would be refused", deed).
		WithDetail("On node %s, a role or the database has that setting, or a transaction has had it in the last ten minutes. Nothing was changed.", users[0]).
		WithHint(`Run "tidemark max-loss suspend" first.`)
}

// ObjectToRemoval is Object for "tidemark remove". No suspension outlasts that, so a default would stop writes for good.
func ObjectToRemoval(ctx context.Context, cfg *config.Config, s *store.Store, role fleet.Role) error {
	if nodes := nodesWhere(ctx, cfg, role, func(s use) bool { return s.byDefault }); len(nodes) > 0 {
		return problem.New(problem.Refused, "cannot remove Tidemark: a role or the database sets tidemark.max_loss, and its commits would be refused for good").
			WithDetail(`\drds in psql lists those on node %s. Nothing was changed.`, nodes[0]).
			WithHint("Run ALTER ROLE or ALTER DATABASE with RESET tidemark.max_loss on every node, and let the applications connect again.")
	}
	return Object(ctx, cfg, s, role, "remove Tidemark")
}

// AwaitSuspended gives the servers a few seconds to hear of a suspension, and lists the nodes that are known to refuse commits still.
func AwaitSuspended(ctx context.Context, cfg *config.Config, role fleet.Role) (unaware []fleet.NodeName) {
	for giveUp := time.Now().Add(askTimeout); ; {
		unaware = nodesWhere(ctx, cfg, role, func(s use) bool { return s.askedLately && !s.suspended })
		if len(unaware) == 0 || time.Now().After(giveUp) || supervise.Pause(ctx, repeatEvery) != nil {
			return unaware
		}
		role.Nodes = unaware
	}
}
