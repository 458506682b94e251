package extension_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// commitHasFormat4 tells a server what its renewer would: the deployment has been upgraded, and has no timekeepers.
const commitHasFormat4 = `SELECT tidemark.name_timekeeper(1, '', '', 0, '')`

// commitFloorOf gives a ticket's floor, and the text from there to the next field.
func commitFloorOf(t *testing.T, ticket string) (floor, field string) {
	t.Helper()
	found := regexp.MustCompile(`^t1:[^:]*:\d+:((\d+)[^:]*):`).FindStringSubmatch(ticket)
	if found == nil {
		t.Fatalf("%q is no ticket", ticket)
	}
	return found[2], found[1]
}

func TestMarksPassAPartUntilItsTicketIsOut(t *testing.T) {
	s, admin, app := commitPrimary(t)
	const gid = "tidemark:n0:a"
	replica := crashedReplica(t, s, admin)
	commitAsk(t, admin, commitHasFormat4)
	before := commitAsk(t, admin, `SELECT tidemark.clock()`)
	prepared := commitStart(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '`+gid+`'; SELECT tidemark.ticket()`)
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep')`)
	commitAwait(t, admin, `resolved > `+before+` + 200000 FROM tidemark.state()`)
	replica.Boot()
	ticket := <-prepared
	floor, _ := commitFloorOf(t, ticket)
	commitAwait(t, admin, `tidemark.clock() > `+floor+` + 100000`)
	commitExpect(t, admin, `SELECT resolved <= `+floor+` FROM tidemark.state()`, "t", `SELECT floor FROM tidemark.prepared_part('`+gid+`')`, floor)
	commitExpect(t, app, `COMMIT PREPARED '`+gid+`@`+floor+`'`, "22023")

	ts := commitAsk(t, s.Connect("app"), `BEGIN; SELECT tidemark.decide('`+gid+`', '`+ticket+`'); COMMIT; SELECT tidemark.last_commit_ts()`)
	commitExpect(t, admin, commitIsNamed, "t")
	commitExpect(t, app, `COMMIT PREPARED '`+gid+`@`+ts+`'`, "")
}

func TestAPartWhoseTicketWasNeverAskedForIsNotCommittedBelowAMark(t *testing.T) {
	_, admin, app := commitPrimary(t)
	const gid = "tidemark:n0:a"
	commitAsk(t, admin, commitHasFormat4)
	commitAsk(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION '`+gid+`'`)
	first := commitAsk(t, admin, `SELECT floor FROM tidemark.prepared_part('`+gid+`')`)
	commitAwait(t, admin, `resolved > `+first+` FROM tidemark.state()`)
	passed := commitAsk(t, admin, `SELECT resolved FROM tidemark.state()`)
	commitExpect(t, admin, `COMMIT PREPARED '`+gid+`@`+passed+`'`, "22023", `SELECT floor >= `+passed+` FROM tidemark.prepared_part('`+gid+`')`, "t")
}

// A home that took a lower floor could decide below a mark, and the part could then never be committed.
func TestNoTicketOfASeriesCanBeMadeFromALaterOne(t *testing.T) {
	_, admin, app := commitPrimary(t)
	const gid = "tidemark:n0:a"
	commitAsk(t, admin, commitHasFormat4)
	// The floor moves by one line at least, unless the machine is so slow that it has no more steps.
	ticket := commitAsk(t, app, `BEGIN; PREPARE TRANSACTION '`+gid+`'; SELECT pg_sleep(0.03); SELECT tidemark.ticket()`)
	_, field := commitFloorOf(t, ticket)
	var floor, steps int64
	_, _ = fmt.Sscanf(field, "%d+%d", &floor, &steps)
	wrong := []string{
		strings.Replace(ticket, field, fmt.Sprintf("%d+%dx20000", floor-20000, steps+1), 1),
		strings.Replace(ticket, field, fmt.Sprintf("%d+1x0", floor), 1),
		strings.Replace(ticket, field, fmt.Sprintf("%d+999999999999x20000", floor), 1),
	}
	for i := range ticket {
		wrong = append(wrong, ticket[:i], ticket[:i]+string(ticket[i]^1)+ticket[i+1:])
	}
	for _, text := range wrong {
		commitExpect(t, app, `SELECT tidemark.decide('`+gid+`', '`+text+`')`, "22023")
	}
	commitExpect(t, app, `SELECT tidemark.decide('`+gid+`', '`+ticket+`')`, "")
	commitExpect(t, admin, commitIsNamed, "t")
}

func TestMarksPassAPartsCommitThatWaitsForTheReplica(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitAsk(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n1:a'`)
	replica := crashedReplica(t, s, admin)
	committed := commitStart(t, app, `COMMIT PREPARED 'tidemark:n1:a@`+commitAsk(t, admin, `SELECT tidemark.clock()`)+`'`)
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep')`)
	commitAwait(t, admin, `resolved > `+commitAsk(t, admin, `SELECT tidemark.clock()`)+` FROM tidemark.state()`)
	replica.Boot()
	if answer := <-committed; answer != "" {
		t.Errorf("the commit got %q", answer)
	}
}
