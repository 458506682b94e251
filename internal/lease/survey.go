package lease

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// surveyTimeout outlasts a silent old leader, a silent partner and a silent replica in turn.
const surveyTimeout = 20 * time.Second

// SurveyLeaders is for an operator who is about to unfence the primary. For each server that etcd names as a leader, it gives the one that is
// to get the lease. unconfirmed says why nobody can vouch for the disk, of those that wait for that. A server that cannot be judged is not among
// them, so its disk is not taken.
func SurveyLeaders(ctx context.Context, env Env, role fleet.Role, named []config.Server) (leaders []config.Server, unconfirmed map[fleet.ServerName]string) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	leaders, unconfirmed = make([]config.Server, len(named)), map[fleet.ServerName]string{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for i, server := range named {
		all.Go(func() {
			own := env
			own.Server = server
			own.Server = leaderOrHeir(ctx, own)
			leaders[i] = own.Server
			conn, err := database.Connect(ctx, own.Server, "admission")
			if err != nil {
				return
			}
			defer database.Close(conn)
			if verdict, refusal := forecast(ctx, own, conn, role); problem.Has(refusal, Unconfirmed) {
				mu.Lock()
				defer mu.Unlock()
				unconfirmed[own.Server.Name] = verdict.Why
			}
		})
	}
	all.Wait()
	return leaders, unconfirmed
}
