package session

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/standby/apply"
)

func TestACopysFailureIsKeptUntilACopySucceeds(t *testing.T) {
	var m Monitor
	refused := errors.New("cannot drop schema")
	for _, step := range []struct {
		stage     Stage
		end, want error
	}{
		{Connecting, errors.New("a gap"), nil},
		{Copying, refused, refused},
		{Copying, context.Canceled, refused},
		{FindingTwin, errors.New("no twin"), refused},
		{FindingCoordinator, errors.New("no coordinator"), nil},
	} {
		m.enter(step.stage)
		m.ended(step.end)
		m.enter(Copying)
		if got := m.Progress().CopyErr; got != step.want {
			t.Fatalf("after %q while %s, the copy's failure is %v", step.end, step.stage, got)
		}
	}
}

func TestAnyErrorOfTheServerThatEndsBatchAfterBatchIsAnObstacle(t *testing.T) {
	var m Monitor
	fail := func(err error) {
		m.update(func(p *Progress) { p.BatchBegan = time.Now() })
		m.ended(err)
	}
	for range refusalsToRepeat {
		fail(errors.New("the coordinator has gone"))
		fail(&pgconn.PgError{SeverityUnlocalized: "FATAL", Code: "57P01"})
		if why := m.Progress().RepeatedFailure(); why != "" {
			t.Fatalf("too soon: %s", why)
		}
		fail(&pgconn.PgError{SeverityUnlocalized: "ERROR", Code: "0A000", Message: "cannot PREPARE"})
	}
	if why := m.obstacle(); !strings.Contains(why, "cannot PREPARE") {
		t.Errorf("the obstacle is %q", why)
	}
	m.sealed(apply.Sealed{}, 0)
	if why := m.Progress().RepeatedFailure(); why != "" {
		t.Errorf("after a seal: %s", why)
	}
}
