package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func loginAs(t *testing.T, s *pgtest.Server, login string) *pgx.Conn {
	t.Helper()
	conn, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo("postgres")}.As(login), "test")
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(conn) })
	return conn
}

func TestOtherMachinesDoTheirPartAndNoMore(t *testing.T) {
	s, _, _ := commitPrimary(t)
	commitExpect(t, loginAs(t, s, database.PeerLogin), `SELECT session_user`, "postgres") // the role does not exist yet
	s.Exec(`CREATE ROLE tidemark_peer LOGIN; CREATE ROLE tidemark_lease LOGIN`)
	s.Crash()
	s.Boot()
	admin, app := s.Connect("postgres"), s.Connect("app")
	peer, lease := loginAs(t, s, database.PeerLogin), loginAs(t, s, database.LeaseLogin)
	const grant = `SELECT tidemark.lease_grant(tidemark.lease_begin(), 2, 600000, 20000, 1)`
	const resolve = `SELECT ts IS NULL FROM tidemark.peer_resolve('tidemark:n0:a')`

	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "25006")
	commitExpect(t, lease, `SELECT session_user`, database.LeaseLogin,
		`SELECT tidemark.lease_set_time(tidemark.lease_monotonic(), `+clockWall+`)`, "",
		`SELECT tidemark.lease_note('abc')`, "", grant, "t",
		`SELECT tidemark.lease_facts() -> 'state' ->> 'writable'`, "true",
		// Once the server knows the time, they cannot move its clock far.
		`SELECT tidemark.lease_set_time(tidemark.lease_monotonic(), `+clockWall+` + `+clockDay+`)`, "",
		`SELECT tidemark.lease_grant(tidemark.lease_begin(), 2, 600000, 20000, `+clockWall+` + `+clockDay+`)`, "f",
		clockLeadIsBounded(), "t", resolve, "42501")
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	commitExpect(t, peer, `SELECT session_user`, database.PeerLogin, resolve, "t",
		`SELECT count(*) FROM tidemark.peer_decision('tidemark:n0:a')`, "1", `SELECT count(*) FROM tidemark.peer_markers(1, 10)`, "0", grant, "42501")

	for _, conn := range []*pgx.Conn{peer, lease} {
		for _, sql := range []string{`TABLE public.t`, `TABLE tidemark.node`, `TABLE tidemark.history`, `SET tidemark.internal = on`, `SELECT tidemark.take_side('standby', 9)`} {
			commitExpect(t, conn, sql, "42501")
		}
	}
	// Nor does it help an application that a superuser runs its code.
	for _, conn := range []*pgx.Conn{app, admin} {
		for _, call := range []string{
			`lease_await_commit(0, 0)`, `lease_await_drain(1, 0)`, `lease_begin()`, `lease_end(1)`, `lease_facts()`, `lease_grant(1, 1, 1, 1, 1)`, `lease_life('')`, `lease_note('')`, `lease_monotonic()`, `lease_set_time(1, 2)`, `lease_sees_agent('')`,
			`lease_alone()`, `lease_disk_in_doubt()`, `lease_steer(0, 0, 0, 0, 0, false, false, false)`,
			`lease_admit('')`, `lease_life_end('')`, `lease_listen(1, '', 1, 1, 1)`, `lease_replayed()`, `lease_signed(1, 1, 1, 1)`, `peer_hear(1, 0, 0)`,
			`lease_log_checksum(1)`, `lease_noted_checksum(1, 1, 1, 1)`, `lease_may_lack(1, 1, '')`, `lease_number()`, `lease_timekeeper(1, '')`, `peer_recognise('')`,
			`peer_resolve('tidemark:n0:b')`, `peer_settle('tidemark:n0:b')`, `peer_decision('')`, `peer_inquire('tidemark:n0:b')`, `peer_markers(1, 1)`, `peer_digests('{1}')`,
		} {
			commitExpect(t, conn, `SELECT tidemark.`+call, "42501")
		}
	}
}

// fillServer logs in as a role until the server refuses, and keeps the connections until the test ends.
func fillServer(t *testing.T, s *pgtest.Server, role string) (opened int) {
	for ; ; opened++ {
		conn, err := pgx.Connect(t.Context(), s.Conninfo(role))
		if err != nil {
			return opened
		}
		t.Cleanup(func() { database.Close(conn) })
	}
}

func TestAFullPoolDoesNotShutOutOtherMachinesNorTheyTheAgent(t *testing.T) {
	s, _, _ := commitPrimary(t, "max_connections = 20", "superuser_reserved_connections = 8")
	s.Exec(`CREATE ROLE tidemark_peer LOGIN`)
	fillServer(t, s, "app")
	if peers, agents := fillServer(t, s, database.PeerLogin), fillServer(t, s, "postgres"); peers < 3 || agents < 3 {
		t.Errorf("with the pool full, other machines got %d connections, and the agent %d after them", peers, agents)
	}
}

// An agent that starts beside a full pool takes all its connections from the reserve, and that is more than half of it.
func TestOtherMachinesGetInAfterTheAgentHasTakenHalfTheReserve(t *testing.T) {
	s, _, _ := commitPrimary(t, "max_connections = 30", "superuser_reserved_connections = 16")
	s.Exec(`CREATE ROLE tidemark_lease LOGIN`)
	fillServer(t, s, "app")
	for range 9 {
		s.Connect("postgres")
	}
	// The shares are 5 and 2, but a backend that was refused keeps its place for a moment.
	if others, agents := fillServer(t, s, database.LeaseLogin), fillServer(t, s, "postgres"); others < 4 || agents < 1 {
		t.Errorf("of the last 7 connections, other machines got %d, and the agent %d after them", others, agents)
	}
}

func TestOnlyASuperuserChangesTheRolesThatOtherMachinesLogInWith(t *testing.T) {
	s, _, _ := commitPrimary(t)
	admin := s.Connect("postgres")
	s.Exec(`CREATE ROLE manager LOGIN CREATEROLE; CREATE ROLE other; CREATE ROLE tidemark_peer LOGIN`)
	// From 16 on CREATEROLE is not enough, and PostgreSQL would refuse in Tidemark's place.
	administer := func(roles string) {
		if s.Install.Major >= 16 {
			s.Exec(`GRANT ` + roles + ` TO manager WITH ADMIN TRUE, INHERIT FALSE, SET FALSE`)
		}
	}
	administer("other, tidemark_peer")
	s.Exec(`CREATE DATABASE elsewhere`)
	manager := s.Connect("manager")
	elsewhere, err := pgx.Connect(t.Context(), s.Conninfo("manager")+" dbname=elsewhere")
	pgtest.Must(t, err)
	defer database.Close(elsewhere)
	for _, conn := range []*pgx.Conn{manager, elsewhere} {
		commitExpect(t, conn, `CREATE ROLE tidemark_lease LOGIN PASSWORD 'mine'`, "42501", `ALTER ROLE other RENAME TO tidemark_lease`, "42501")
	}
	s.Exec(`CREATE ROLE tidemark_lease LOGIN`)
	administer("tidemark_lease")
	for _, conn := range []*pgx.Conn{manager, elsewhere} {
		for _, login := range []string{database.LeaseLogin, database.PeerLogin} {
			for _, sql := range []string{
				`ALTER ROLE %s PASSWORD 'mine'`, `ALTER USER %s NOLOGIN`, `ALTER ROLE %s SET statement_timeout = 1`, `ALTER ROLE %s RENAME TO gone`,
				`DROP ROLE other, %s`, `GRANT %s TO manager`, `ALTER GROUP %s ADD USER manager`, `CREATE ROLE member IN ROLE %s`,
				`DO $$BEGIN ALTER ROLE %s PASSWORD 'mine'; END$$`,
			} {
				commitExpect(t, conn, fmt.Sprintf(sql, login), "42501")
			}
		}
		commitExpect(t, conn, `ALTER ROLE other PASSWORD 'theirs'`, "", `GRANT other TO manager`, "")
	}
	commitExpect(t, loginAs(t, s, database.PeerLogin), `ALTER ROLE CURRENT_USER PASSWORD 'mine'`, "42501")
	commitExpect(t, admin, `ALTER ROLE tidemark_peer PASSWORD 'new'`, "", `ALTER ROLE tidemark_lease CONNECTION LIMIT 9`, "")
}
