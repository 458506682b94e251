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
 * After each line the marker asks every timekeeper for its clock (exchange.c).  If two
 * exchanges both lie between the offsets, so did all the time between them, and the
 * lines in that time are sound.  Marks carry these runs of lines to the standby.  A slow
 * exchange is passed over, and a pause or a jump of either clock ends the run.  The order
 * of commits rests on judge() and on set_offsets(), and not on how the offsets are chosen.
 *
 * Only the marker runs this file, but for the last function.  Times are in
 * microseconds.  model/timekeeper.pml checks the rules.
 */
#include "postgres.h"

#include "port/pg_bswap.h"

#include "node/node.h"

#define SAMPLES			7
#define OPEN_QUESTIONS	256
#define MARGIN			500
/* A timekeeper slews by a thousandth at most, and quartz adds a tenth of that. */
#define DRIFT(span)		((span) * 11 / 10000 + 1)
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
#define LONGEST_GAP		2000000
/*
 * For so many exchanges a run waits for one that can extend it.  A sync point needs every
 * node's verdict.  If many nodes are late with theirs, it is only as late as the last of
 * them.  If each gave up some lines instead, hardly any line would be left.
 */
#define PUT_OFF			32
/*
 * The margin grows at each exchange that is a little too slow, and shrinks at those that
 * fit, until one in thirty is.  It lengthens the hold of replies, so it stays small.
 */
#define SLACK_GROWS		240
#define SLACK_SHRINKS	8
#define MOST_SLACK		2000
#define STEADY_AFTER	1000000
/* Timestamps that are further ahead than a restart puts them are not waited out: the timekeepers are asked to catch up. */
#define WAITED_OUT		(TM_CEILING_LEAD_US + 100000)
/* A reply does not wait for a line that is further than this beyond the node's own clock. */
#define LONGEST_HOLD	20000

/* Of the lead of a timekeeper's clock over our raw one. */
typedef struct Bounds
{
	int64		least;
	int64		most;
} Bounds;

typedef struct Question
{
	uint64		nonce;
	int64		left_at;		/* on the raw clock */
	int64		wall_lead;		/* then */
	int64		closed;			/* every later timestamp is above this */
	Bounds		narrowest;		/* of the offsets that have been in use since */
} Question;

typedef struct Timekeeper
{
	int64		life;			/* an older one has the lower number */
	uint64		last_nonce;
	int			unanswered;
	Bounds		samples[SAMPLES];	/* the newest first */
	int			sampled;
	int64		gap;			/* the longest of late, from one question to the next one's answer */
	int64		asked_at;
	int64		slack;

	/* What steer() has made of the samples. */
	Bounds		usual;
	bool		usable;

	/* The run, and its last exchange. */
	bool		runs;
	int64		from;
	int64		through;
	int64		left_at;
	int			passed_over;	/* exchanges since */
	Bounds		last;
	Bounds		narrowest;
} Timekeeper;

static Timekeeper keepers[TM_TIMEKEEPERS];
static Timekeeper *chosen;
static Question questions[OPEN_QUESTIONS];
static uint64 nonce;
static Bounds offsets;

/* By then after a line, the chosen timekeeper's clock has passed it too. */
static int64 ask_after;

#define each_keeper(keeper) for (Timekeeper *keeper = keepers; keeper < keepers + TM_TIMEKEEPERS; keeper++)

static int64
width(Bounds bounds)
{
	return bounds.most - bounds.least;
}

static int64
middle(Bounds bounds)
{
	return bounds.least + width(bounds) / 2;
}

static bool
fits(Bounds exchange, Bounds within, int64 drift)
{
	return exchange.least - drift >= within.least && exchange.most + drift < within.most;
}

static void
narrow(Bounds *bounds, Bounds by)
{
	bounds->least = Max(bounds->least, by.least);
	bounds->most = Min(bounds->most, by.most);
}

static void
widen(Bounds *bounds, Bounds to, int64 margin)
{
	bounds->least = Min(bounds->least, to.least - margin);
	bounds->most = Max(bounds->most, to.most + margin);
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

/* The medians of the samples' two bounds. */
static Bounds
typical(const Timekeeper *keeper)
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
	return (Bounds) {least[keeper->sampled / 2], most[(keeper->sampled - 1) / 2]};
}

/*
 * How far the next exchange may lie outside the typical one.  A raw clock may run some
 * percent fast or slow.  Then the medians are some samples old, and the offsets have to
 * last for two more.
 */
static int64
margin_for(const Timekeeper *keeper)
{
	int64		steps[SAMPLES - 1] = {0};

	for (int i = 1; i < keeper->sampled; i++)
		steps[i - 1] = middle(keeper->samples[i - 1]) - middle(keeper->samples[i]);
	qsort(steps, lengthof(steps), sizeof(int64), compare);
	return MARGIN + keeper->slack + DRIFT(keeper->gap) +
		Min((SAMPLES / 2 + 2) * Max(Max(steps[lengthof(steps) / 2 - 1], -steps[lengthof(steps) / 2]), 0), NEAR);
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
			keeper->usual = typical(keeper);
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
set_offsets(Bounds next)
{
	offsets = next;
	for (int i = 0; i < OPEN_QUESTIONS; i++)
		narrow(&questions[i].narrowest, offsets);
	each_keeper(keeper)
		narrow(&keeper->narrowest, offsets);
	pg_atomic_exchange_u64(&tm_shared->time.lower, offsets.least);
	pg_atomic_exchange_u64(&tm_shared->time.upper, offsets.most);
}

/* Fits the offsets around the chosen timekeeper and those that are with it.  With none to go by, they stay. */
static void
steer(void)
{
	Bounds		next = {PG_INT64_MAX, PG_INT64_MIN};
	int64		margin;

	choose();
	if (chosen == NULL)
		return;
	margin = margin_for(chosen);
	each_keeper(keeper)
	{
		if (!are_together(keeper, chosen))
			continue;
		widen(&next, keeper->usual, margin);
		/* A run can go on only while its last exchange fits. */
		if (keeper->runs && keeper->passed_over < PUT_OFF)
			widen(&next, keeper->last, DRIFT(keeper->gap + 2 * ASK_AT_LEAST));
	}
	set_offsets(next);
	tm_try("offsets %ld %ld %d", next.least, next.most, (int) (chosen - keepers));
	ask_after = offsets.most - chosen->usual.most + MARGIN / 5;
	pg_atomic_write_u64(&tm_shared->time.marks_after, ask_after + width(chosen->usual));
}

/* "reading" is the timekeeper's clock as the answer left. */
static void
judge(Timekeeper *keeper, const Question *question, Bounds exchange, int64 reading, int64 now)
{
	int64		drift = DRIFT(Max(now - keeper->left_at, 0));

	/*
	 * One of the two clocks has stood still or jumped.  If it was ours, another timekeeper may
	 * have stood with it, and show nothing.  One that is often wrong ends only its own run.
	 */
	if (keeper->runs && (exchange.least >= keeper->narrowest.most || exchange.most < keeper->narrowest.least))
	{
		if (keeper->through - keeper->from >= STEADY_AFTER && keeper->usable)
			each_keeper(other)
				other->runs = false;
		keeper->runs = false;
	}
	keeper->passed_over = Min(keeper->passed_over + 1, PUT_OFF);
	if (!fits(exchange, question->narrowest, 0))
		return;
	if (!keeper->runs || !fits(exchange, keeper->narrowest, drift) || !fits(keeper->last, keeper->narrowest, drift))
	{
		if (keeper->runs && keeper->passed_over < PUT_OFF && fits(keeper->last, keeper->narrowest, drift))
			return;
		keeper->runs = true;
		keeper->from = Max(tm_get(&tm_shared->last), reading);
	}
	keeper->through = Min(question->closed, reading);
	keeper->left_at = question->left_at;
	keeper->passed_over = 0;
	keeper->last = exchange;
	keeper->narrowest = question->narrowest;
}

static void
hear(Timekeeper *keeper, const TmAnswer *answer)
{
	const Question *question = &questions[answer->nonce % OPEN_QUESTIONS];
	int64		now = answer->read_at;
	int64		waited;
	Bounds		exchange;

	if (question->nonce != answer->nonce || question->left_at == 0 || answer->nonce <= keeper->last_nonce ||
		answer->arrived <= 0 || answer->arrived > answer->left || answer->left > PG_INT64_MAX / 4)
		return;
	/* The kernel's time is the wall clock's.  A step of that must not make the answer seem earlier than it was. */
	waited = answer->waited - llabs(answer->wall_read_at - now - question->wall_lead) - 1;
	if (waited < 0 || waited > now - question->left_at)
		waited = 0;
	exchange = (Bounds) {answer->left - (now - waited), answer->arrived - question->left_at};

	tm_try("x%d %ld %ld %ld %ld %ld", (int) (keeper - keepers), question->left_at, exchange.least, exchange.most, (answer->left - answer->arrived) / 100, answer->life);
	if (keeper->life != answer->life)
		*keeper = (Timekeeper) {.life = answer->life,.asked_at = question->left_at};
	keeper->last_nonce = answer->nonce;
	keeper->unanswered = 0;
	keeper->gap = Max(keeper->gap - keeper->gap / 8, Min(now - keeper->asked_at, LONGEST_GAP));
	keeper->asked_at = question->left_at;
	if (fits(exchange, question->narrowest, MARGIN / 5))
		keeper->slack = Max(keeper->slack - SLACK_SHRINKS, 0);
	else if (fits(exchange, question->narrowest, keeper->slack - MOST_SLACK))
		keeper->slack = Min(keeper->slack + SLACK_GROWS, MOST_SLACK);
	memmove(keeper->samples + 1, keeper->samples, sizeof(Bounds) * (SAMPLES - 1));
	keeper->samples[0] = exchange;
	keeper->sampled = Min(keeper->sampled + 1, SAMPLES);
	judge(keeper, question, exchange, answer->left, now);
}

static void
take_answers(Timekeeper *keeper)
{
	TmAnswer	answer;

	for (int i = 0; i < OPEN_QUESTIONS && keeper->last_nonce != nonce && tm_exchange_receive(keeper - keepers, &answer); i++)
		hear(keeper, &answer);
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

/* Sync points are newest if all marks have the verdict against one timekeeper.  The others' answers can wait for the next. */
static void
await_chosen(void)
{
	int64		span = width(offsets) + 2000;
	int64		until = tm_raw_clock() + span;

	for (int64 left = span; left > 0 && left <= span && chosen->last_nonce != nonce; left = until - tm_raw_clock())
	{
		tm_exchange_await(chosen - keepers, left);
		take_answers(chosen);
	}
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
	offsets = (Bounds) {0};
	chosen = NULL;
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
		for (int tries = 0; tries < 2; tries++)
		{
			each_keeper(keeper)
				take_answers(keeper);
			steer();
			ask(tries == 0);
			if (chosen == NULL)
				break;
			await_chosen();
			if (chosen->runs && chosen->through >= line)
				break;
		}
		each_keeper(keeper)
			take_answers(keeper);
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

	each_keeper(keeper)
	{
		int64		from = Max(keeper->from, tm_get(&tm_shared->time.spoiled));
		int64		through = Min(keeper->through, resolved);
		uint64		fields[] = {pg_hton64(keeper->life), pg_hton64(from), pg_hton64(through)};

		if (!keeper->runs || through <= from || !is_heard(keeper))
			continue;
		tm_try("run%d %ld %ld %ld %ld %ld", (int) (keeper - keepers), resolved, keeper->life, from, through / 20000, tm_get(&tm_shared->time.spoiled));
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
