package schema

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A role that is changed by hand or by a copy is changed by no statement in history. The server keeps a note of each such role, with
// the time, so that a failover to an earlier sync point knows what it would undo. extension/src/capture/revoking.c has the notes' form.
const isRoleNote = `classoid = 'pg_auth_members'::regclass AND provider = 'tidemark'`

// noteRolesThatLose is for the replicated roles that lack an attribute, their password or a membership in $1, the result of ReadRoles.
const noteRolesThatLose = `
	WITH here AS (SELECT (` + ReadRoles + `)::jsonb AS roles), losing AS (
		SELECT oid FROM pg_authid WHERE oid IN (TABLE tidemark.replicated_roles) AND NOT $1::jsonb -> 'own' ? rolname AND rolname IN (
			SELECT role ->> 'rolname' FROM here, jsonb_array_elements(roles -> 'roles') role
			WHERE NOT $1::jsonb -> 'roles' @> jsonb_build_array(role - 'comment' - CASE role ->> 'rolvaliduntil' WHEN 'infinity' THEN 'rolvaliduntil' ELSE '' END)
			UNION
			SELECT m ->> 'member' FROM here, jsonb_array_elements(roles -> 'members') m
			WHERE NOT $1::jsonb -> 'members' @> jsonb_build_array(m - 'grantor' - 'by_bootstrap'))
	), renewed AS (
		UPDATE pg_shseclabel SET label = extract(epoch FROM now())::bigint WHERE ` + isRoleNote + ` AND objoid IN (TABLE losing) RETURNING objoid
	)
	INSERT INTO pg_shseclabel SELECT oid, 'pg_auth_members'::regclass, 'tidemark', extract(epoch FROM now())::bigint FROM (TABLE losing EXCEPT TABLE renewed) fresh`

// QueueNoteRolesThatLose begins a copy, which gives the server the primary's roles.
func QueueNoteRolesThatLose(statements *pgx.Batch, roles []byte) {
	statements.Queue(noteRolesThatLose, string(roles))
}

// clockSlack is for a server whose clock is behind the primary's, and for the time from a statement to its commit.
const clockSlack = time.Minute

// RolesChangedUnlogged reports whether the server has a change to a role or a user mapping that history does not show, and that a base
// snapshot of some time may lack. A server with tidemark.hand_changes does not dump its own roles into its snapshots.
func RolesChangedUnlogged(ctx context.Context, q database.Querier, snapshot time.Time) (changed bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (
			SELECT FROM pg_shseclabel WHERE objoid NOT IN (SELECT tidemark.own_roles()) AND CASE WHEN `+isRoleNote+` THEN
				split_part(label, ' ', 1)::bigint >= $1 OR label ~ 'undumped' AND EXISTS (SELECT FROM tidemark.hand_changes) END)`,
		snapshot.Add(-clockSlack).Unix()).Scan(&changed)
	return changed, err
}
