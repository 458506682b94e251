package extension_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAServerWhoseLeaseIsInDoubtDoesNotPassForThePrimary(t *testing.T) {
	s, setClock := frozenPrimary(t)
	admin := s.Connect("postgres")
	grant := fmt.Sprintf(commitGrant, 1, 600_000)
	var offset time.Duration
	doubt := func() {
		s.Exec(grant)
		offset += time.Hour
		setClock(offset)
	}

	// What a client asks in order to find the primary waits for the verdict. So a wrong clock turns no client away.
	for _, question := range []struct{ sql, deposed, renewed string }{
		{`SHOW transaction_read_only`, "on", "off"},
		{`SHOW default_transaction_read_only`, "on", "off"},
		{`SELECT coalesce(tidemark.current_epoch(), -1)`, "-1", "1"},
	} {
		for outcome, want := range map[string]string{`SELECT tidemark.void_lease(false)`: question.deposed, grant: question.renewed} {
			doubt()
			app := s.Connect("app")
			answer := frozenSend(t, app, question.sql)
			frozenAwaitWait(t, admin, app, "Extension", answer)
			s.Exec(outcome)
			if got := <-answer; got != want {
				t.Errorf("%s, and then %s: got %q, want %q", question.sql, outcome, got, want)
			}
		}
	}

	// What cannot wait says "on", and leaves the transaction free to write after the renewal.
	doubt()
	app := s.Connect("app")
	reported := func(want string) {
		t.Helper()
		if got := app.PgConn().ParameterStatus("in_hot_standby"); got != want {
			t.Errorf("the server reports in_hot_standby as %q, want %q", got, want)
		}
	}
	reported("on")
	commitExpect(t, app, `BEGIN; SELECT current_setting('transaction_read_only')`, "on")
	commitExpect(t, s.Connect("app"), `SET tidemark.announce_fence = off`, "", `SHOW transaction_read_only`, "off")
	s.Exec(grant)
	commitExpect(t, app, `INSERT INTO t VALUES (1); COMMIT`, "")
	reported("off")
}

// A server that was frozen with all its clocks has no doubt of its own.
func TestAServerPassesForThePrimaryOnlyOnAnotherMachinesWord(t *testing.T) {
	s, admin, app := commitPrimary(t)
	peer := hearingPeer(s)
	var note hearingNote
	for _, question := range []struct{ sql, deposed, confirmed string }{
		{`SHOW transaction_read_only`, "on", "off"},
		{`SHOW default_transaction_read_only`, "on", "off"},
		{`SELECT coalesce(tidemark.current_epoch(), -1)`, "-1", "1"},
	} {
		for clock, want := range map[int64]string{hearingEnd - 1: question.confirmed, hearingEnd: question.deposed} {
			hearingGrant(t, admin, "p", hearingSecret)
			answer := frozenSend(t, app, question.sql)
			frozenAwaitWait(t, admin, app, "Extension", answer)
			note = hearingNext(t, peer, note)
			if hearingCall(t, peer, hearingSecret, note.Question, clock); clock == hearingEnd {
				s.Exec(`SELECT tidemark.void_lease(false)`)
			}
			hearingExpect(t, answer, want)
		}
	}

	// Some drivers go by what is reported at the login.
	hearingGrant(t, admin, "p", hearingSecret)
	if got := s.Connect("app").PgConn().ParameterStatus("in_hot_standby"); got != "on" {
		t.Errorf("with a silent partner, the server reports in_hot_standby as %q", got)
	}

	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	// A replica's word does not do in the partner's place.
	commitReplica(t, s, admin)
	hearingGrant(t, admin, "", 0)
	answer := renewalSend(t, admin, app, `SHOW transaction_read_only`)
	s.Exec(`SELECT tidemark.void_lease(false)`)
	hearingExpect(t, answer, "on")
}
