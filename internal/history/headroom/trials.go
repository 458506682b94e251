package headroom

import (
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// trial asks how far something that the application has written takes a sequence's values.
type trial struct {
	// authors are the roles that have written its parts, with the table's owner first. upstream are those of them that have had a say in the
	// value before it came to that table. runner is the role as which it runs: see authors.go.
	authors, upstream []uint32
	runner            uint32
	// Each query gives a row if the value $1 passes. They differ in what they assume, such as the other columns of the row. One that does
	// not take the next value has assumed wrongly, and is passed over. The trial fails if all are.
	queries []string
	// sampled is the table whose rows a query may read as "sample", or 0.
	sampled uint32
	// mayBeOver says that a plain refusal of the next value is no limit, as in a partition that the values have left.
	mayBeOver bool
	// speculative says that the values may not go there at all. So a failure is no limit, and a limit is a guess.
	speculative bool

	key [sha256.Size]byte
}

func (u *uses) ask(t trial) {
	question := sha256.Sum256(fmt.Appendf(nil, "%q %d %t %t", t.queries, t.sampled, t.mayBeOver, t.speculative))
	if u.steps > 0 && !u.asked[question] {
		u.asked[question] = true
		u.trials = append(u.trials, t)
	}
}

type verdict string

const (
	passed  verdict = "passed"
	refused verdict = "refused" // every query said no to the next value
	broke   verdict = "broke"   // none took it, and some ended in an error or ran out of time
)

// outcome is a row of tidemark.sequence_trials.
type outcome struct {
	Verdict verdict
	Last    int64 // the last value that passed
	Age     time.Duration
}

type outcomes map[[sha256.Size]byte]outcome

// trialFormat is part of every key, so an outcome that another release has stored under other rules is never found.
const trialFormat = 1

// callsApplication matches the name of a function or an operator that is not PostgreSQL's, since only those are printed with a schema.
var callsApplication = regexp.MustCompile(`[\w"]\.[\w"]+\(|OPERATOR\(`)

// identifyTrials gives each trial its key, and reads the stored outcomes. A function can be replaced under its name, and can call any
// other. So the key of a trial that calls one covers the bodies of all.
func identifyTrials(ctx context.Context, q database.Querier, all []*uses) (outcomes, error) {
	var bodies string
	if err := q.QueryRow(ctx, `
		SELECT coalesce(sum(hashtextextended(concat(prosrc, prosqlbody), oid::bigint)), 0)::text FROM `+applicationFunctions).Scan(&bodies); err != nil {
		return nil, err
	}
	for _, u := range all {
		for i, t := range u.trials {
			text := fmt.Sprintf("%d %d %d %d %d %d %q", trialFormat, u.Relid, u.Step, u.End, t.runner, t.sampled, t.queries)
			if slices.ContainsFunc(t.queries, callsApplication.MatchString) {
				text += bodies
			}
			u.trials[i].key = sha256.Sum256([]byte(text))
		}
	}
	known := outcomes{}
	var key []byte
	var o outcome
	rows, _ := q.Query(ctx, `SELECT trial, verdict, last_value, greatest(now() - tried_at, tried_at - now()) FROM tidemark.sequence_trials`)
	_, err := pgx.ForEachRow(rows, []any{&key, &o.Verdict, &o.Last, &o.Age}, func() error {
		known[[sha256.Size]byte(key)] = o
		return nil
	})
	return known, err
}

const (
	// renewAfter is the age at which a pass is tried again, since it also depends on the rows that the trial saw.
	renewAfter = 10 * time.Minute
	// queryTimeout bounds the sixty or so runs of one query.
	queryTimeout = 10 * time.Second
)

// SQLSTATEs.
const lockNotAvailable, deadlockDetected = "55P03", "40P01"

// Try runs the trials that have not passed lately, and forgets the outcomes for which nothing asks any more. It runs the
// application's code, so a promotion must be able to abandon conn. What it has stored stays if it is interrupted.
func Try(ctx context.Context, conn *pgx.Conn, sequences []Sequence) error {
	all, known, err := survey(ctx, conn, sequences)
	if err != nil {
		return err
	}
	asked := map[[sha256.Size]byte]bool{}
	// Those without an outcome come first, so that a slow one which keeps failing cannot use up the caller's time before them.
	for _, renewing := range []bool{false, true} {
		for _, u := range all {
			for _, t := range u.trials {
				asked[t.key] = true
				before, found := known[t.key]
				_, ahead := u.stepsTo(before.Last)
				if stands := found && (before.Verdict != passed || ahead); stands != renewing || stands && before.Verdict == passed && before.Age < renewAfter {
					continue
				}
				if err := t.runAndStore(ctx, conn, u.Sequence, before); err != nil {
					return err
				}
			}
		}
	}
	var obsolete [][]byte
	for key := range known {
		if !asked[key] {
			obsolete = append(obsolete, key[:])
		}
	}
	if len(obsolete) > 0 {
		_, err = conn.Exec(ctx, `DELETE FROM tidemark.sequence_trials WHERE trial = ANY ($1)`, obsolete)
	}
	return err
}

func (t trial) runAndStore(ctx context.Context, conn *pgx.Conn, s Sequence, before outcome) error {
	o, err := t.run(ctx, conn, s)
	if code := database.ServerError(err).Code; code == lockNotAvailable || code == deadlockDetected {
		return nil // a schema change is under way
	}
	if err != nil || o.Verdict != passed && o.Verdict == before.Verdict {
		return err
	}
	_, err = conn.Exec(ctx, `
		INSERT INTO tidemark.sequence_trials VALUES ($1, $2, $3, now())
		ON CONFLICT (trial) DO UPDATE SET verdict = $2, last_value = $3, tried_at = now()`, t.key[:], o.Verdict, o.Last)
	return err
}

// sampleSQL names the table $1, or the newest of its partitions that is known to hold rows. It is never a foreign table.
const sampleSQL = `
	WITH RECURSIVE tree (member) AS (SELECT $1::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
	SELECT coalesce((SELECT oid::regclass::text FROM tree JOIN pg_class ON oid = member WHERE relkind = 'r'
	                 ORDER BY reltuples > 0 DESC, oid = $1 DESC, oid DESC LIMIT 1), '')`

// sampledRows is how many of a table's rows a trial reads.
const sampledRows = 100

func (t trial) run(ctx context.Context, conn *pgx.Conn, s Sequence) (outcome, error) {
	var table string
	if t.sampled != 0 {
		if err := conn.QueryRow(ctx, sampleSQL, t.sampled).Scan(&table); err != nil {
			return outcome{}, err
		}
	}
	own, _ := s.stepsTo(s.End)
	o, least := outcome{Verdict: refused}, own
	for _, query := range t.queries {
		if strings.Contains(query, fromSample) && table != "" {
			query = fmt.Sprintf(`WITH sample AS (SELECT * FROM ONLY %s LIMIT %d) %s`, table, sampledRows, query)
		}
		var steps *uint64
		statements := &pgx.Batch{}
		// The wait for a lock ends long before a deadlock with apply would be found, in which apply might be the one to give way.
		statements.Queue(`SELECT set_config('statement_timeout', $1, true), set_config('lock_timeout', '100', true)`, fmt.Sprint(queryTimeout.Milliseconds()))
		statements.Queue(`SELECT tidemark.steps_passing($1, $2, $3, $4, $5)`, t.runner, query, s.Used, s.Step, own).
			QueryRow(func(row pgx.Row) error { return row.Scan(&steps) })
		err := conn.SendBatch(ctx, statements).Close()
		switch e := database.ServerError(err); {
		case err != nil && (e.SeverityUnlocalized != "ERROR" || e.Code == lockNotAvailable || e.Code == deadlockDetected || ctx.Err() != nil):
			return o, err
		case err != nil: // It ran out of time, so what the other queries say is not the whole answer.
			return outcome{Verdict: broke}, nil
		case steps == nil && o.Verdict == refused:
			o.Verdict = broke
		case steps != nil && *steps > 0:
			o.Verdict, least = passed, min(least, *steps)
		}
	}
	o.Last = s.Used + int64(least)*s.Step // exact, even if the product wraps round
	return o, nil
}
