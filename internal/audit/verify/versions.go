package verify

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Twins may run different major versions of PostgreSQL. Each must then know what the other has built in, so that as the primary it
// can refuse the rest: see extension/src/capture/versions.c. Only a standby is ever upgraded, and its agent then starts a new duty. So
// the two are introduced once in each. If their versions agree, and did before, that is one small call and nothing is written.

const introduceEvery = 500 * time.Millisecond

// Introduce implements wire.AuditServer.
func (s *Service) Introduce(ctx context.Context, standby *wire.Introduction) (*wire.Introduction, error) {
	if err := s.Admit(standby.Twin); err != nil {
		return nil, err
	}
	if standby.Major < database.OldestMajor || standby.Major > database.NewestMajor {
		return nil, problem.New(problem.Refused, "cannot replicate to PostgreSQL %d", standby.Major).WithHint("Run the same release of Tidemark on both twins.")
	}
	conn, err := database.Connect(ctx, s.Server, "versions")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	known, err := database.ReadMajors(ctx, conn)
	reply := &wire.Introduction{Major: known.Own}
	switch {
	case err != nil:
	case standby.Major != known.Own && len(standby.Terms) == 0:
		return reply, nil // it calls again, with them
	case standby.Major != known.Own:
		reply.Terms, err = vocabulary(ctx, conn)
	case known.Differ() || standby.Differed:
		_, err = conn.Exec(ctx, `BEGIN; SET LOCAL tidemark.internal = off; SELECT tidemark.log_alignment(); COMMIT`)
	}
	if err != nil {
		return nil, err
	}
	return reply, noteTwin(ctx, conn, standby)
}

func vocabulary(ctx context.Context, q database.Querier) (terms []string, err error) {
	err = q.QueryRow(ctx, `SELECT array_agg(term) FROM tidemark.vocabulary()`).Scan(&terms)
	return terms, err
}

func noteTwin(ctx context.Context, q database.Querier, twin *wire.Introduction) error {
	_, err := q.Exec(ctx, `SELECT tidemark.note_twin($1, $2)`, twin.Major, twin.Terms)
	return err
}

// keepIntroducing tries until it has succeeded once. The agent's other work reports a server or a twin that does not answer.
func (s *Service) keepIntroducing(ctx context.Context, a *audit) error {
	for {
		err := a.introduce(ctx)
		if err == nil {
			return nil
		}
		s.Log.Debug("could not compare PostgreSQL's version with the twin's", "error", err)
		if err := supervise.Pause(ctx, introduceEvery); err != nil {
			return err
		}
	}
}

func (a *audit) introduce(ctx context.Context) error {
	twin, err := dialLeader(ctx, a.config, a.Store, a.Transport, a.role.Primary, a.Server.Node)
	if err != nil {
		return err
	}
	defer twin.Close()
	conn, err := database.Connect(ctx, a.Server, "versions")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	known, err := database.ReadMajors(ctx, conn)
	if err != nil {
		return err
	}
	self := &wire.Introduction{Twin: a.primaryID(), Major: known.Own, Differed: known.Differ()}
	primary, err := wire.NewAuditClient(twin).Introduce(ctx, self)
	if err == nil && primary.Major != self.Major {
		if self.Terms, err = vocabulary(ctx, conn); err != nil {
			return err
		}
		primary, err = wire.NewAuditClient(twin).Introduce(ctx, self)
	}
	if err != nil {
		return wire.FromStatus(err)
	}
	return noteTwin(ctx, conn, primary)
}
