package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// maxPrepared bounds the statements that one connection keeps. A connection that has more is replaced.
const maxPrepared = 2000

// A prepared statement keeps the types of its parameters, so after a migration it can round a value with no error. The server therefore
// counts its schema changes. A transaction that runs statements from an earlier one states their count as it ends, and the server
// refuses it if that is outdated. docs/reference/sql.md has the protocol.
type schemaCount int64

const (
	// noCount comes from a replica, from a server amid a schema change, and from one that is too old to count.
	noCount       schemaCount = 0
	schemaCountIs             = `coalesce(current_setting('tidemark.schema_changes', true), '0')`
)

func parseSchemaCount(text []byte) (schemaCount, error) {
	count, err := strconv.ParseInt(string(text), 10, 64)
	return schemaCount(count), err
}

// statementKey has the shard, because a batch may choose its tables by search_path, and shards are migrated one by one.
type statementKey struct{ shard, sql string }

func (s step) key() statementKey { return statementKey{s.shard, s.sql} }

// name depends on the key alone. A pooler may send a statement's name to a server connection on which another
// client has prepared that name, and it must never mean another statement there.
func (k statementKey) name() string {
	digest := sha256.Sum256([]byte(k.shard + "\x00" + k.sql))
	return fmt.Sprintf("tidemark_%x", digest[:24])
}

// prepared is the statements of one connection.
type prepared struct {
	// statements is nil if the connection may not keep any. An entry is nil if the server has the statement, but its types may be outdated.
	statements map[statementKey]*pgconn.StatementDescription
	// count was read before the server chose the types of any of them.
	count  schemaCount
	untold []step // prepared since the node's repertoire was last told
}

func preparedOn(conn *pgx.Conn) *prepared {
	const key = "tidemark.prepared"
	p, ok := conn.PgConn().CustomData()[key].(*prepared)
	if !ok {
		p = &prepared{}
		conn.PgConn().CustomData()[key] = p
	}
	return p
}

func (p *prepared) lacks(s step) bool {
	return p.statements != nil && !s.once && (s.anew || p.statements[s.key()] == nil)
}

// recount asks the server for its count, and forgets the statements unless that shows them to be good.
func (p *prepared) recount(ctx context.Context, conn *pgx.Conn) (good bool, err error) {
	results, err := conn.PgConn().Exec(ctx, `SELECT `+schemaCountIs).ReadAll()
	if err != nil {
		return false, err
	}
	former := p.count
	p.count, err = parseSchemaCount(results[0].Rows[0][0])
	if good = p.count == former && former != noCount; !good {
		p.forget()
	}
	return good, err
}

// forget has each statement prepared anew whose parameters' types the server has chosen.
func (p *prepared) forget() {
	for key, description := range p.statements {
		if key.shard != "" && description != nil && len(description.ParamOIDs) > 0 {
			p.statements[key] = nil
		}
	}
}

// sendPrepare replaces any statement of the name. To close one that does not exist is no error.
func sendPrepare(pipeline *pgconn.Pipeline, s step) {
	name := s.key().name()
	pipeline.SendDeallocate(name)
	pipeline.SendPrepare(name, s.sql, s.types)
}

// keep reads the answers to sendPrepare.
func (p *prepared) keep(pipeline *pgconn.Pipeline, s step) error {
	if _, err := pipeline.GetResults(); err != nil {
		return err
	}
	description, err := nextResult[*pgconn.StatementDescription](pipeline)
	if err != nil {
		return err
	}
	description.Name, description.SQL = s.key().name(), s.sql
	p.statements[s.key()] = description
	p.untold = append(p.untold, step{sql: s.sql, shard: s.shard, types: s.types})
	return nil
}
