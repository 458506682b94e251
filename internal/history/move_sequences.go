package history

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
)

// sequencesAtOnce bounds the sequences that one transaction sets. Each takes an entry in PostgreSQL's table of locks, which
// has room for 64 a connection by default.
const sequencesAtOnce = 256

// Move says where sequences go on from. The zero Move is that of a restore: just beyond all that each may have given out.
type Move struct {
	// Exact puts each sequence at its last sample, even if that moves it back. It is for a switchover, in which the old
	// primary was sealed before that sample was taken.
	Exact bool
	// Gap is a number of further values to skip, which clients may have seen though no sample has. It takes at most a
	// sixteenth of what a sequence has left, so it cannot use one up.
	Gap int64
	// Gaps is how many such gaps to skip.
	Gaps int
	// OnlyForward moves not even a sequence with CYCLE back. It is for a move that follows another, which has already put each
	// sequence beyond the rows.
	OnlyForward bool
	// Short, unless it is nil, is told of each sequence that has too little left for the whole gap.
	Short func(ShortGap)
}

// MoveSequences sets the node's sequences. Unless the move is exact it moves none back, except that a cycle has no back, and
// goes on in its present round: see Range. It takes many transactions, and can be interrupted and repeated.
func (c Contents) MoveSequences(ctx context.Context, conn *pgx.Conn, term Term, move Move) error {
	rows, _ := conn.Query(ctx, `SELECT id FROM tidemark.tables WHERE kind = 'sequence' ORDER BY id`)
	all, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err != nil {
		return err
	}
	for ids := range slices.Chunk(all, sequencesAtOnce) {
		statements := term.Statements()
		statements.Queue(moveSequences, c.goalArguments(ids, move)...).Query(func(rows pgx.Rows) error {
			short, err := pgx.CollectRows(rows, pgx.RowToStructByPos[ShortGap])
			if move.Short != nil {
				for _, gap := range short {
					move.Short(gap)
				}
			}
			return err
		})
		if err := conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
	}
	return nil
}

// goalArguments gives the arguments of a query that begins with sequenceGoals.
func (c Contents) goalArguments(ids []int64, move Move) []any {
	var seen []int64
	var low, high, roundLow, roundHigh positionColumns
	for _, id := range ids {
		r, known := c.Sequences[change.TableID(id)]
		if !known {
			continue
		}
		seen = append(seen, id)
		round := r.round()
		if move.Exact {
			round = Span{r.Last, r.Last}
		}
		low.add(r.Low)
		high.add(r.High)
		roundLow.add(round.Low)
		roundHigh.add(round.High)
	}
	return []any{
		ids, move.Exact, move.Gap, move.Gaps, seen, low.values, low.called, high.values, high.called,
		roundLow.values, roundLow.called, roundHigh.values, roundHigh.called, move.OnlyForward,
	}
}

type positionColumns struct {
	values []int64
	called []bool
}

func (c *positionColumns) add(p SequencePosition) {
	c.values = append(c.values, p.Value)
	c.called = append(c.called, p.Called)
}

// moveSequences sets the sequences, and gives a ShortGap for each that has one.
const moveSequences = sequenceGoals + `, moved AS MATERIALIZED (
		SELECT relid, gap, guessed,
		       CASE WHEN may_go_back THEN setval(relid, goal::bigint, called)
		            WHEN coalesce((goal - pg_sequence_last_value(relid)) * step > 0, true) THEN setval(relid, goal::bigint, called) END
		FROM goals
	)
	SELECT relid::regclass::text, gap::bigint, guessed FROM moved WHERE gap < $3`

// sequenceGoals takes the ids of some sequences, a Move's fields, and the ranges of those that have one. It says where each
// goes on from, and changes nothing. What a sequence has left ends at its own bound, or at the first of its columnLimits that it has not
// passed yet.
const sequenceGoals = `
	WITH ` + functionDraws + `, known AS (
		SELECT t.relid, s.seqincrement::numeric AS step, s.seqmin, s.seqmax, $2 OR s.seqcycle AND seen.id IS NOT NULL AND NOT $14 AS may_go_back,
		       coalesce(CASE WHEN $2 OR s.seqcycle THEN CASE WHEN s.seqincrement > 0 THEN seen.round_high ELSE seen.round_low END
		                     WHEN s.seqincrement > 0 THEN seen.high ELSE seen.low END, s.seqstart) AS value,
		       CASE WHEN $2 OR s.seqcycle THEN CASE WHEN s.seqincrement > 0 THEN seen.round_high_called ELSE seen.round_low_called END
		            WHEN s.seqincrement > 0 THEN seen.high_called ELSE seen.low_called END AS called
		FROM tidemark.tables t JOIN pg_sequence s ON s.seqrelid = t.relid
		LEFT JOIN unnest($5::bigint[], $6::bigint[], $7::boolean[], $8::bigint[], $9::boolean[],
		                 $10::bigint[], $11::boolean[], $12::bigint[], $13::boolean[])
		          AS seen (id, low, low_called, high, high_called, round_low, round_low_called, round_high, round_high_called) USING (id)
		WHERE t.id = ANY ($1::bigint[]) AND (seen.id IS NOT NULL OR $3::bigint > 0)
	), bounded AS (
		SELECT relid, step, may_go_back, used, $3 > 0 OR called OR used <> value AS called, coalesce(guessed, false) AS guessed,
		       least($3, div(least(own_room, largest - sign(step) * used), 16 * abs(step))) AS gap
		FROM known CROSS JOIN LATERAL (SELECT least(seqmax, greatest(seqmin, value))::numeric AS used) within
		CROSS JOIN LATERAL (SELECT CASE WHEN step > 0 THEN seqmax - used ELSE used - seqmin END AS own_room) own
		LEFT JOIN LATERAL (
			SELECT * FROM (` + columnLimits + `) limits (largest, guessed)
			WHERE $3 > 0 AND largest - sign(step) * used BETWEEN 0 AND own_room ORDER BY largest, guessed LIMIT 1
		) nearest ON true
	), goals AS (
		SELECT *, used + step * $4::int * gap AS goal FROM bounded
	)`

// stepsThatMatter is how far from its position a limit can still shorten a sequence's gap.
const stepsThatMatter = `least(16 * $3::numeric, div(own_room, abs(step)))`

// columnLimits gives the largest values that can be stored where the sequence relid, with its step, is used, and says of each
// whether it is a guess of functionLimits.
//
// The catalogs show a column that owns the sequence or names it in its default, a column that refers to such a column by a foreign
// key, and a domain that names it in its default. Each has the limit of its type. A sequence with none of those, or with one whose
// type says nothing, is taken to fill an integer. A table that is partitioned by ranges of such a column also ends with each
// partition that no other follows, unless it has a default one.
//
// A CHECK constraint on such a column or domain is tried out, from the position used and as far as the gap $3 could matter. If it
// names other columns, it is tried with NULL in those, with '1', and with some of the table's rows. The constraints of partitions and
// children are left out, since the rows go on in the next one. The bounds of partitions by an expression are tried out likewise.
// So are a default that makes something else of the value, and a generated column. Such a result must fit its column, and differ from
// those of the two neighbouring values, because lpad, to_char and real lose digits without an error.
const columnLimits = `
	WITH direct (class, number) AS (
		SELECT refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = relid AND refclassid = 'pg_class'::regclass
		UNION
		SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON d.oid = objid AND classid = 'pg_attrdef'::regclass
		WHERE refclassid = 'pg_class'::regclass AND refobjid = relid
	), filled AS (
		TABLE direct
		UNION
		SELECT conrelid, conkey[array_position(confkey, number::smallint)]
		FROM direct JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = class AND refobjsubid = number
		JOIN pg_constraint k ON k.oid = objid AND classid = 'pg_constraint'::regclass AND confrelid = class AND number = ANY (confkey)
	), types (type, modifier) AS (
		SELECT atttypid, atttypmod FROM filled JOIN pg_attribute ON attrelid = class AND attnum = number
		UNION
		SELECT objid, -1 FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = relid AND classid = 'pg_type'::regclass
	)
	SELECT CASE WHEN typlen = 2 THEN 32767 WHEN typlen = 8 THEN 9223372036854775807
	            WHEN 'numeric'::regtype NOT IN (y.oid, typbasetype) OR y.oid IS NULL THEN 2147483647
	            WHEN digits < 0 THEN 9223372036854775807
	            ELSE 10::numeric ^ ((digits >> 16) - (digits & 1023)) - 1 END, false
	FROM (SELECT) always LEFT JOIN types ON true LEFT JOIN pg_type y ON y.oid = type, LATERAL (SELECT greatest(modifier, typtypmod) - 4) m (digits)
	UNION ALL
	SELECT * FROM (` + functionLimits + `) in_functions
	WHERE NOT EXISTS (SELECT FROM types JOIN pg_type y ON y.oid = type AND typcategory = 'N')
	UNION ALL
	SELECT edge - 1, false
	FROM filled JOIN pg_partitioned_table ON partrelid = class AND partstrat = 'r' AND partattrs[0] = number AND partnatts = 1 AND partdefid = 0
	JOIN pg_inherits ON inhparent = class JOIN pg_class part ON part.oid = inhrelid, pg_get_expr(relpartbound, 0) bounds,
	LATERAL (VALUES (substring(bounds FROM ' FROM [(]''?(-?[0-9]+)''?[)] TO ')::numeric, false),
	                (substring(bounds FROM ' TO [(]''?(-?[0-9]+)''?[)]$')::numeric, true)) b (edge, is_upper)
	WHERE step > 0 GROUP BY class, edge HAVING bool_and(is_upper)
	UNION ALL
	SELECT sign(step) * tidemark.last_passing(owner, query, used, step, ` + stepsThatMatter + `), false
	FROM (
		SELECT typowner, format('SELECT WHERE $1::%s IS NOT NULL', type::regtype)
		FROM types JOIN pg_type y ON y.oid = type AND typtype = 'd' AND typcategory = 'N'
		UNION ALL
		SELECT relowner, format('SELECT WHERE NOT EXISTS (SELECT FROM (SELECT %s %s) t WHERE NOT (%s))', (
			SELECT string_agg(format('%s::%s AS %I', CASE WHEN attnum = number THEN '$1' ELSE coalesce(filler, quote_ident(attname)) END,
			                         coalesce(nullif(typbasetype, 0), atttypid)::regtype, attname), ', ')
			FROM pg_attribute JOIN pg_type y ON y.oid = atttypid WHERE attrelid = class AND attnum = ANY (conkey)
		), CASE WHEN filler IS NULL THEN format('FROM %s LIMIT 100', class::regclass) END, pg_get_expr(conbin, class))
		FROM filled JOIN pg_constraint ON conrelid = class AND contype = 'c' AND number = ANY (conkey) JOIN pg_class c ON c.oid = class
		JOIN (VALUES ('NULL'), ('''1'''), (NULL)) others (filler) ON filler = 'NULL' OR cardinality(conkey) > 1
		WHERE NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = class)
		UNION ALL
		SELECT relowner, format('SELECT FROM (SELECT $1::%s AS %I) t WHERE %s', atttypid::regtype, attname,
		                        (SELECT string_agg(pg_get_partition_constraintdef(inhrelid), ' OR ') FROM pg_inherits WHERE inhparent = class))
		FROM filled JOIN pg_partitioned_table ON partrelid = class AND partstrat <> 'h' AND partexprs IS NOT NULL AND partdefid = 0
		JOIN pg_attribute ON attrelid = class AND attnum = number JOIN pg_class c ON c.oid = class
		UNION ALL
		SELECT relowner, format($query$
			SELECT FROM (
				SELECT (SELECT %1$s FROM (SELECT drawn::%2$s) one (%3$I))
				FROM (VALUES ($1 - 1), ($1), ($1 + 1)) three (drawn) LEFT JOIN (SELECT * FROM %4$s t LIMIT 1) others ON true OFFSET 0
			) results (made) HAVING count(DISTINCT made::%5$s::text) = 3 AND bool_and(%6$L <> 'S' OR rtrim(made::%5$s::text) = rtrim(made::text))
		$query$, expression, CASE WHEN is_default THEN 'bigint' ELSE source.atttypid::regtype END, source.attname,
		         CASE WHEN is_default THEN '(SELECT)' ELSE class::regclass::text END, format_type(made.atttypid, made.atttypmod), typcategory)
		FROM direct JOIN pg_class c ON c.oid = class JOIN pg_attribute source ON source.attrelid = class AND source.attnum = number
		JOIN pg_attribute made ON made.attrelid = class AND (made.attnum = number OR made.attgenerated <> '')
		JOIN pg_attrdef ON adrelid = class AND adnum = made.attnum JOIN pg_type y ON y.oid = made.atttypid,
		LATERAL (SELECT made.attgenerated = '', replace(
			pg_get_expr(adbin, CASE WHEN made.attgenerated = '' THEN 0 ELSE class END), -- 0 takes no lock on the table
			format('nextval(%L::regclass)', relid::regclass), quote_ident(source.attname))
		) e (is_default, expression)
		WHERE expression <> quote_ident(source.attname) OR typcategory <> 'N' OR 'real'::regtype IN (y.oid, typbasetype)
	) checks (owner, query)`
