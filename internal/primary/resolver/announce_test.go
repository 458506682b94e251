package resolver_test

import (
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// prepareAnnounced is prepare, with an agent that announces the part.
func (p *pair) prepareAnnounced() (clock string) {
	defer p.start(resolver.Announce)()
	p.local.Exec(`SELECT tidemark.unannounced_parts()`) // the server now knows of an agent, however late that one connects
	return p.prepare()
}

// decideAs commits the home's part under any login.
func (p *pair) decideAs(login, after string) string {
	return p.lastValue(p.home.Connect(login), `BEGIN; INSERT INTO t VALUES (1); SELECT tidemark.decide('%s', %s); COMMIT`, gid, after)
}

func TestTheHomeRefusesAnotherLoginBeforeItCommits(t *testing.T) {
	p := startPair(t)
	p.home.Exec(`CREATE ROLE teller LOGIN`)
	early := p.home.Connect("teller")
	p.lastValue(early, `BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1); SELECT tidemark.decide('%s', 0)`, gid)
	clock := p.prepareAnnounced()
	if got := p.lastValue(early, `COMMIT`); got != "42501" {
		t.Errorf("a decision that was begun before the PREPARE gave %q", got)
	}
	if got := p.decideAs("teller", clock); got != "42501" {
		t.Errorf("another login's decision gave %q", got)
	}
	p.expectRowsOnBoth("0")

	// Those refusals have not used the identifier up.
	p.decide(clock)
	p.resolve(resolver.Run)
	p.expectRowsOnBoth("1")
}

func TestNothingIsPreparedUnderAnIdentifierThatTheHomeHasCommitted(t *testing.T) {
	for login, after := range map[string]string{"intruder": "0", "app": "tidemark.clock()"} {
		t.Run(login, func(t *testing.T) {
			p := startPair(t)
			p.decideAs(login, after)
			if got := p.prepareAnnounced(); got != "40001" {
				t.Errorf("PREPARE gave %q", got)
			}
		})
	}
}

func TestAnUnannouncedPartThatAnotherLoginDecidedWaitsForAPerson(t *testing.T) {
	for _, word := range []string{"one client", "discard"} {
		t.Run(word, func(t *testing.T) {
			p := startPair(t)
			p.decideAs("intruder", p.prepare())
			conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
			pgtest.Must(t, err)
			defer database.Close(conn)
			err = resolver.FinishDeposed(t.Context(), conn, p.cluster, noRecord, false, slog.Default())
			const outcome = `SELECT (SELECT count(*) FROM pg_prepared_xacts) || ' prepared, ' || count(*) || ' committed' FROM public.t`
			if got := p.lastValue(conn, outcome); !problem.Has(err, problem.Refused) || got != "1 prepared, 0 committed" {
				t.Fatalf("%s, after the error %v", got, err)
			}

			if word == "discard" {
				pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, noRecord, true, slog.Default()))
				if got := p.lastValue(conn, outcome); got != "0 prepared, 0 committed" {
					t.Error(got)
				}
				return
			}
			p.local.Exec(`GRANT tenant_n0 TO intruder`)
			p.resolve(resolver.Run)
			p.expectRowsOnBoth("1")
		})
	}
}
