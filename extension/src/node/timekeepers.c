/*
 * timekeepers.c
 *		Finds out for which grid lines this node's clock was right.
 *
 * A sync point keeps the commits of different nodes in order if, by one clock, all
 * commits at or below its line began before the line, and all replies above it left
 * after.  That clock is a timekeeper's (internal/timekeeper).  We keep two offsets to
 * our raw clock.  Timestamps come from the upper, which should be ahead of the
 * timekeeper, and replies wait by the lower, which should not be (commit/order.c).
 * They lie about a round trip and a millisecond apart.
 *
 * After each line the marker asks every timekeeper for its clock (exchange.c), and joins
 * the answers into runs of sound lines (runs.c).  Marks carry these to the standby.  This
 * file chooses the offsets.  A bad choice holds replies longer or delays verdicts, but the
 * order of commits rests only on runs.c being told of every change.
 *
 * Only the marker runs this file, but for the last function.  Times are in
 * microseconds.
 */
#include "postgres.h"

#include "port/pg_bswap.h"

#include "node/node.h"
#include "node/runs.h"

#define SAMPLES			7
#define OPEN_QUESTIONS	256
#define MARGIN			500
/* Timekeepers whose clocks are this close go together. */
#define TOGETHER		2000
/*
 * Replies wait for about a round trip.  So a far timekeeper is used only if there are not two
 * near ones, and a very far one never.  One is too few: it may be near to this node alone.
 */
#define NEAR			15000
#define FURTHEST		100000
/* The longest time between two questions, whatever the grid. */
#define ASK_AT_LEAST	50000
/* A margin that was needed is forgotten over about so many exchanges. */
#define SLACK_LASTS		64
/* The quickest timekeeper is judged by about so many round trips. */
#define REMEMBERED		32
#define PACE_SPAN		250000
/* Timestamps that are further ahead than a restart puts them are not waited out: the timekeepers are asked to catch up. */
#define WAITED_OUT		(TM_CEILING_LEAD_US + 100000)
/* A reply does not wait for a line that is further than this beyond the node's own clock. */
#define LONGEST_HOLD	20000

typedef struct Question
{
	uint64		nonce;
	int64		left_at;		/* on the raw clock */
	int64		wall_lead;		/* then */
	int64		closed;			/* every later timestamp is above this */
	TmBounds	narrowest;		/* of the offsets that have been in use since */
} Question;

typedef struct Timekeeper
{
	int64		life;			/* an older one has the lower number */
	uint64		last_nonce;
	int			unanswered;
	TmBounds	samples[SAMPLES];	/* the newest first */
	int			sampled;
	int64		gap;			/* the longest of late, from one question to the next one's answer */
	int64		asked_at;
	int64		round_trip;		/* a running mean */
	TmRuns		runs;

	/* How fast its clock has gained on ours in the last two spans, and where the present one began. */
	double		gains[2];
	int64		paced_at;
	int64		paced_lead;

	/* What steer() has made of the samples. */
	TmBounds	usual;
	bool		usable;
} Timekeeper;

static Timekeeper keepers[TM_TIMEKEEPERS];
static Timekeeper *chosen;		/* whose time the others are to follow */
static Timekeeper *quickest;	/* of those that go with it */
static int64 slack[TM_SIDES];
static bool missed[TM_SIDES];
static Question questions[OPEN_QUESTIONS];
static uint64 nonce;
static TmBounds offsets;

/* By then after a line, the quickest timekeeper's clock has passed it too. */
static int64 ask_after;

#define each_keeper(keeper) for (Timekeeper *keeper = keepers; keeper < keepers + TM_TIMEKEEPERS; keeper++)

static int64
width(TmBounds bounds)
{
	return bounds.most - bounds.least;
}

static int64
middle(TmBounds bounds)
{
	return bounds.least + width(bounds) / 2;
}

static void
narrow(TmBounds *bounds, TmBounds by)
{
	bounds->least = Max(bounds->least, by.least);
	bounds->most = Min(bounds->most, by.most);
}

static bool
is_heard(const Timekeeper *keeper)
{
	return keeper->sampled > 0 && keeper->unanswered < TM_SILENT_AFTER;
}

static bool
are_together(const Timekeeper *a, const Timekeeper *b)
{
	return a->usable && b->usable && a->usual.least <= b->usual.most + TOGETHER && b->usual.least <= a->usual.most + TOGETHER;
}

static int
compare(const void *a, const void *b)
{
	return (*(const int64 *) a > *(const int64 *) b) - (*(const int64 *) a < *(const int64 *) b);
}

/* The bounds that so many of the samples improve on, each side by itself. */
static TmBounds
ranked(const Timekeeper *keeper, int better)
{
	int64		least[SAMPLES];
	int64		most[SAMPLES];

	for (int i = 0; i < keeper->sampled; i++)
	{
		least[i] = keeper->samples[i].least;
		most[i] = keeper->samples[i].most;
	}
	qsort(least, keeper->sampled, sizeof(int64), compare);
	qsort(most, keeper->sampled, sizeof(int64), compare);
	return (TmBounds) {least[keeper->sampled - 1 - better], most[better]};
}

/* A raw clock may run some percent fast or slow.  A jump shows in only one of two spans, and uneven delays cancel out. */
static void
measure_pace(Timekeeper *keeper, int64 now)
{
	int64		lead = middle(ranked(keeper, (keeper->sampled - 1) / 2));

	if (now - keeper->paced_at < PACE_SPAN)
		return;
	keeper->gains[1] = keeper->gains[0];
	keeper->gains[0] = keeper->paced_at != 0 ? (double) (lead - keeper->paced_lead) / (now - keeper->paced_at) : 0;
	keeper->paced_at = now;
	keeper->paced_lead = lead;
}

/* Widens the next offsets around some of a timekeeper's samples.  Those are up to SAMPLES exchanges old, and the offsets have to last for two more. */
static void
cover(TmBounds *next, const Timekeeper *keeper, TmBounds samples)
{
	int64		margin = MARGIN + TM_DRIFT(keeper->gap);
	double		span = (SAMPLES + 2) * Min(keeper->gap, ASK_AT_LEAST);
	int64		rise = Min(Max(Min(keeper->gains[0], keeper->gains[1]), 0) * span, NEAR);
	int64		fall = Min(Max(-Max(keeper->gains[0], keeper->gains[1]), 0) * span, NEAR);

	next->least = Min(next->least, samples.least - fall - margin);
	next->most = Max(next->most, samples.most + rise + margin);
}

/* How far a timekeeper's clock could still step ahead and be followed.  A faulty or stolen one must not push our timestamps far. */
static int64
room_of(const Timekeeper *keeper)
{
	return tm_clock_reach() + (int64) tm_max_clock_skew_ms * 1000 + 2 * TM_WALL_TOLERANCE_US - tm_raw_clock() - middle(keeper->usual);
}

/* Takes the oldest of the timekeepers that have the most others with them.  So all nodes choose alike, and not one that has just stepped. */
static void
choose(void)
{
	int64		nearest = PG_INT64_MAX;
	int64		second = FURTHEST;
	int			most_company = 0;

	each_keeper(keeper)
	{
		if (is_heard(keeper))
			keeper->usual = ranked(keeper, (keeper->sampled - 1) / 2);
		keeper->usable = is_heard(keeper) && room_of(keeper) >= 0;
		if (!keeper->usable)
			continue;
		second = Min(second, Max(nearest, width(keeper->usual)));
		nearest = Min(nearest, width(keeper->usual));
	}
	each_keeper(keeper)
		keeper->usable &= width(keeper->usual) <= Min(Max(NEAR, 2 * second), FURTHEST);
	chosen = NULL;
	each_keeper(keeper)
	{
		int			company = 0;

		each_keeper(other)
			company += are_together(keeper, other);
		if (company > most_company || (chosen != NULL && company == most_company && keeper->life < chosen->life))
		{
			chosen = keeper;
			most_company = company;
		}
	}
}

static void
set_offsets(TmBounds next)
{
	TmBounds	former = offsets;

	offsets = next;
	for (int i = 0; i < OPEN_QUESTIONS; i++)
		narrow(&questions[i].narrowest, offsets);
	pg_atomic_exchange_u64(&tm_shared->time.lower, offsets.least);
	pg_atomic_exchange_u64(&tm_shared->time.upper, offsets.most);
	/* The former offsets may have been in use until now. */
	each_keeper(keeper)
		tm_runs_note_offsets(&keeper->runs, former, next, tm_raw_clock());
}

/* One on this machine comes last.  It is quick for this node alone, and a line needs a timekeeper that suits all. */
static bool
is_quicker(const Timekeeper *a, const Timekeeper *b)
{
	bool		is_local = tm_shared->time.keepers[a - keepers].is_local;

	return is_local == tm_shared->time.keepers[b - keepers].is_local ? a->round_trip < b->round_trip : !is_local;
}

/*
 * Fits the offsets around the chosen timekeeper and those that are with it.  With none to go
 * by, they stay.
 *
 * Replies wait for as long as the offsets lie apart, so one busy timekeeper must not set that.
 * Nearly every exchange with the quickest is to fit, and only the best of those with the others.
 * Their verdicts then come late, but they come, should another node lack our quickest.
 */
static void
steer(void)
{
	TmBounds	next = {PG_INT64_MAX, PG_INT64_MIN};
	int64		now = tm_raw_clock();

	choose();
	quickest = chosen;
	if (chosen == NULL)
		return;
	each_keeper(keeper)
	{
		if (!are_together(keeper, chosen))
			continue;
		cover(&next, keeper, ranked(keeper, keeper->sampled / 3));
		tm_runs_widen(&keeper->runs, &next, keeper->gap, now);
		if (is_quicker(keeper, quickest))
			quickest = keeper;
	}
	cover(&next, quickest, (TmBounds) {quickest->usual.least - slack[TM_BELOW], quickest->usual.most + slack[TM_ABOVE]});
	set_offsets(next);
	ask_after = offsets.most - ranked(quickest, 0).most + MARGIN / 5;
	pg_atomic_write_u64(&tm_shared->time.marks_after, ask_after + width(quickest->usual));
}

/*
 * "room" is how far within the offset an exchange with the quickest has lain on that side.  One
 * that is too slow delays a verdict but little, so the margin grows only from the second on.  It
 * lengthens the hold of replies, which on a slow network wait for their partner as long.
 */
static void
adjust_slack(int side, int64 room)
{
	if (room > MARGIN / 5)
		slack[side] -= (slack[side] + SLACK_LASTS - 1) / SLACK_LASTS;
	else if (missed[side])
		slack[side] += MARGIN - room;
	slack[side] = Min(slack[side], Min(MARGIN + 2 * Max(width(quickest->usual), 0), NEAR));
	missed[side] = room <= MARGIN / 5;
}

/* "reading" is the timekeeper's clock as the answer left. */
static void
judge(Timekeeper *keeper, const Question *question, TmBounds bounds, int64 reading, int64 now)
{
	TmExchange	exchange = {bounds, question->narrowest, question->left_at, Max(tm_get(&tm_shared->last), reading), Min(question->closed, reading)};
	TmFault		fault = tm_runs_find_fault(&keeper->runs, bounds, now);

	/*
	 * If the fault was our clock's, another timekeeper may have stood with it, and show nothing.
	 * One that is often wrong ends only its own run.
	 */
	each_keeper(other)
		if (other == keeper ? fault != TM_NO_FAULT : fault == TM_SUDDEN_FAULT && keeper->usable)
			tm_runs_end(&other->runs);
	tm_runs_judge(&keeper->runs, &exchange, offsets, now);
}

static void
hear(Timekeeper *keeper, const TmAnswer *answer)
{
	const Question *question = &questions[answer->nonce % OPEN_QUESTIONS];
	int64		now = answer->read_at;
	int64		waited;
	TmBounds	exchange;

	if (question->nonce != answer->nonce || question->left_at == 0 || answer->nonce <= keeper->last_nonce ||
		answer->arrived <= 0 || answer->arrived > answer->left || answer->left > PG_INT64_MAX / 4)
		return;
	/* The kernel's time is the wall clock's.  A step of that must not make the answer seem earlier than it was. */
	waited = answer->waited - llabs(answer->wall_read_at - now - question->wall_lead) - 1;
	if (waited < 0 || waited > now - question->left_at)
		waited = 0;
	exchange = (TmBounds) {answer->left - (now - waited), answer->arrived - question->left_at};

	if (keeper->life != answer->life)
		*keeper = (Timekeeper) {.life = answer->life,.asked_at = question->left_at,.round_trip = width(exchange)};
	keeper->last_nonce = answer->nonce;
	keeper->unanswered = 0;
	keeper->gap = Max(keeper->gap - keeper->gap / 8, Min(now - keeper->asked_at, TM_LONGEST_GAP));
	keeper->asked_at = question->left_at;
	keeper->round_trip += (Min(width(exchange), FURTHEST) - keeper->round_trip) / REMEMBERED;
	if (keeper == quickest)
	{
		adjust_slack(TM_ABOVE, question->narrowest.most - exchange.most);
		adjust_slack(TM_BELOW, exchange.least - question->narrowest.least);
	}
	memmove(keeper->samples + 1, keeper->samples, sizeof(TmBounds) * (SAMPLES - 1));
	keeper->samples[0] = exchange;
	keeper->sampled = Min(keeper->sampled + 1, SAMPLES);
	measure_pace(keeper, now);
	judge(keeper, question, exchange, answer->left, now);
}

/* Takes the answers that have come, and steers by them. */
static void
take_answers(void)
{
	TmAnswer	answer;

	each_keeper(keeper)
		for (int i = 0; i < OPEN_QUESTIONS && keeper->last_nonce != nonce && tm_exchange_receive(keeper - keepers, &answer); i++)
			hear(keeper, &answer);
	steer();
}

/*
 * The timekeepers do not talk to each other.  Each question says how far that one is from
 * the clock that we go by, and it follows what most nodes say.  Repeated questions say
 * nothing, so that a node in trouble has no more votes than the others.
 */
static void
ask(bool advises)
{
	Question   *question = &questions[++nonce % OPEN_QUESTIONS];
	int64		reach = tm_clock_reach();
	int64		goal = chosen != NULL ? middle(chosen->usual) : 0;
	int64		own_lead;

	question->nonce = nonce;
	question->closed = tm_clock_next();
	question->narrowest = offsets;
	question->left_at = tm_raw_clock();
	question->wall_lead = tm_kernels_wall_clock() - question->left_at;
	own_lead = Min(question->closed, reach) - question->left_at;
	if (own_lead - goal > WAITED_OUT)
		goal = own_lead;
	each_keeper(keeper)
	{
		int64		advice = keeper->usable ? goal - middle(keeper->usual) : 0;

		/* A step ends all runs against a timekeeper.  None is asked for a difference that uneven delays could explain. */
		if (chosen != NULL && goal == middle(chosen->usual) && are_together(keeper, chosen))
			advice = Min(Max(advice, -TOGETHER / 2), TOGETHER / 2);
		if (advises && is_heard(keeper))
			tm_exchange_ask(keeper - keepers, nonce, keeper->life, advice, room_of(keeper));
		else
			tm_exchange_ask(keeper - keepers, nonce, 0, 0, 0);
		keeper->unanswered = Min(keeper->unanswered + 1, TM_SILENT_AFTER);
	}
}

/* Gives up once the answer is too late to fit. */
static void
await_answer(Timekeeper *keeper)
{
	int64		span = width(offsets) + MARGIN;
	int64		until = questions[nonce % OPEN_QUESTIONS].left_at + span;

	for (int64 left; keeper->last_nonce != nonce && (left = until - tm_raw_clock()) > 0 && left <= span;)
	{
		tm_exchange_await(keeper - keepers, left);
		take_answers();
	}
}

static bool
has_verdict(const Timekeeper *keeper, int64 line)
{
	int64		from;
	int64		through;

	return tm_runs_newest(&keeper->runs, &from, &through) && through >= line;
}

/*
 * Sync points are newest if all marks have the verdict against one timekeeper.  Other nodes may
 * find another the quickest, so we wait for all that are nearly as quick.  A slow exchange is
 * repeated once.
 */
static void
await_verdict(int64 line)
{
	each_keeper(keeper)
		if (quickest != NULL && are_together(keeper, quickest) && keeper->round_trip <= quickest->round_trip * 3 / 2 + MARGIN)
			await_answer(keeper);
	if (quickest == NULL || has_verdict(quickest, line))
		return;
	ask(false);
	await_answer(quickest);
}

/* The server goes by its own clock again. */
static void
stop_following(void)
{
	if (tm_get(&tm_shared->time.upper) == 0 && nonce == 0)
		return;
	tm_clock_keep_lead();
	pg_atomic_exchange_u64(&tm_shared->time.upper, 0);
	pg_atomic_write_u64(&tm_shared->time.marks_after, 0);
	memset(keepers, 0, sizeof(keepers));
	memset(questions, 0, sizeof(questions));
	memset(slack, 0, sizeof(slack));
	offsets = (TmBounds) {0};
	chosen = quickest = NULL;
	nonce = 0;
	ask_after = 0;
}

/*
 * Checks the clock if a new line has passed.  It gives the highest line that is worth a mark,
 * since one that came before its line was checked would leave the verdict to the next.
 * "due" is when to call again, on the running clock.
 */
int64
tm_timekeepers_check(int64 grid, int64 *due)
{
	static int64 checked;
	static int64 checked_at;
	int64		now = tm_clock_running();
	int64		line = now - ask_after - (now - ask_after) % grid;

	*due = PG_INT64_MAX;
	if (tm_shared->time.keepers[0].name[0] == '\0' || tm_clock_reach() == 0)
	{
		stop_following();
		return PG_INT64_MAX;
	}
	if (nonce == 0 && pg_strong_random(&nonce, sizeof(nonce)))
		nonce /= 2;
	if (line > checked || now < checked_at - ASK_AT_LEAST || now >= checked_at + ASK_AT_LEAST)
	{
		take_answers();
		ask(true);
		/* If commits keep the marks behind, an earlier line may be ready at any moment, and this one has time. */
		if (tm_get(&tm_shared->resolved) + tm_mark_spacing() > checked)
			await_verdict(line);
		checked = line;
		checked_at = now;
	}
	*due = Min(checked + grid + ask_after, checked_at + ASK_AT_LEAST);
	return tm_get(&tm_shared->time.upper) != 0 ? checked : PG_INT64_MAX;
}

/* Writes the runs for a mark, and gives their size.  A later life of the server starts above the mark, but perhaps not above more. */
int
tm_timekeepers_put_runs(char *to, int64 resolved)
{
	int			size = 0;

	if (nonce != 0)
		take_answers();
	each_keeper(keeper)
	{
		int64		from;
		int64		through;
		uint64		fields[3];

		if (!is_heard(keeper) || !tm_runs_newest(&keeper->runs, &from, &through))
			continue;
		from = Max(from, tm_get(&tm_shared->time.spoiled));
		through = Min(through, resolved);
		if (through <= from)
			continue;
		fields[0] = pg_hton64(keeper->life);
		fields[1] = pg_hton64(from);
		fields[2] = pg_hton64(through);
		memcpy(to + size, fields, sizeof(fields));
		size += sizeof(fields);
	}
	SpinLockAcquire(&tm_shared->time.mutex);
	memcpy(tm_shared->time.runs, to, size);
	tm_shared->time.runs_size = size;
	SpinLockRelease(&tm_shared->time.mutex);
	return size;
}

/* For a server that is no primary.  The next reign may have other timekeepers. */
void
tm_timekeepers_forget(void)
{
	stop_following();
	SpinLockAcquire(&tm_shared->time.mutex);
	tm_shared->time.named = false;
	tm_shared->time.runs_size = 0;
	memset(tm_shared->time.keepers, 0, sizeof(tm_shared->time.keepers));
	SpinLockRelease(&tm_shared->time.mutex);
}

/* For how long a reply above this line must still wait.  If the line is far ahead of the clock, it is given up instead. */
int64
tm_timekeepers_hold(int64 line)
{
	int64		now = tm_raw_clock();
	int64		upper;
	int64		left;

	pg_memory_barrier();
	upper = tm_get(&tm_shared->time.upper);
	if (upper == 0)
		return 0;
	pg_read_barrier();
	left = line - now - tm_get(&tm_shared->time.lower);
	if (left <= 0 || (line - now - upper <= LONGEST_HOLD && left <= 2 * FURTHEST))
		return left;
	tm_raise(&tm_shared->time.spoiled, line);
	return 0;
}
