/*
 * One busy server's marker, in simulated time, around the extension's own rules for the timekeepers.  fleet_test.go describes the input.
 * It prints each mark with its runs, and each line that is called sound although a commit or a reply broke the rule.
 */
#include "postgres.h"

#include "node/node.h"

#undef qsort
#undef printf
#include "node/timekeepers.c"
#include "node/runs.c"

#define KEEPERS		3
#define GRID		20000
#define SLOT		5000
#define TICK		100
#define EPOCH		INT64CONST(1000000000000)
#define MOST_SLOTS	(1 << 14)
#define LINES		(MOST_SLOTS * (SLOT / 1000) / (GRID / 1000) * 2)

static struct
{
	int32		error;			/* of the raw clock */
	int32		stall;			/* of a mark's flush */
	int32		behind;			/* how long commits hold a mark back */
	struct
	{
		int32		out,
					back;		/* negative if the datagram is lost */
	}			way[KEEPERS];
}			slots[MOST_SLOTS];

TmShared   *tm_shared;
int			tm_max_clock_skew_ms = 2000;

static int64 world;				/* the timekeepers' clocks show this, plus EPOCH */
static int	used;
static bool broken[LINES];
static int64 most_advice;
static int64 widths;
static struct
{
	TmAnswer	answer;
	int64		due;
}			flying[KEEPERS][OPEN_QUESTIONS];

#define present slots[Min(world / SLOT, used - 1)]

int			s_lock(volatile slock_t *lock, const char *file, int line, const char *func) { abort(); }
bool		pg_strong_random(void *to, size_t size) { return memset(to, 1, size); }
int64		tm_raw_clock(void) { return EPOCH / 2 + world + present.error; }
int64		tm_kernels_wall_clock(void) { return tm_raw_clock(); }
int64		tm_clock_reach(void) { return EPOCH + world; }
void		tm_clock_keep_lead(void) {}
#ifdef USE_ASSERT_CHECKING
void		ExceptionalCondition() { abort(); }
#endif

int64
tm_clock_running(void)
{
	int64		upper = tm_get(&tm_shared->time.upper);

	return upper != 0 ? tm_raw_clock() + upper : EPOCH + world;
}

int64
tm_clock_next(void)
{
	tm_raise(&tm_shared->last, Max(tm_clock_running(), tm_get(&tm_shared->last) + 1));
	return tm_get(&tm_shared->last);
}

/* At each tick a commit begins, and every reply leaves that may. */
static void
pass(int64 span)
{
	for (int64 until = world + span; world < until;)
	{
		int64		stamp;
		int64		released;

		world = Min(world + TICK, until);
		stamp = tm_clock_next() - EPOCH;
		released = Min(stamp - 1, tm_raw_clock() + tm_get(&tm_shared->time.lower) - EPOCH);
		for (int64 line = Max((stamp + GRID - 1) / GRID, 0); line * GRID <= world; line++)
			broken[line] = true;
		for (int64 line = released / GRID; line * GRID > world; line--)
			broken[line] = true;
	}
}

void
tm_exchange_ask(int place, uint64 number, int64 life, int64 advice, int64 room)
{
	if (place >= KEEPERS || present.way[place].out < 0)
		return;
	if (world > 1000000)
		most_advice = Max(most_advice, llabs(advice));
	flying[place][number % OPEN_QUESTIONS].due = world + present.way[place].out + present.way[place].back;
	flying[place][number % OPEN_QUESTIONS].answer = (TmAnswer) {.nonce = number,.life = 1 + place,
		.arrived = EPOCH + world + present.way[place].out,.left = EPOCH + world + present.way[place].out};
}

static int
next_answer(int place)
{
	int			first = -1;

	for (int i = 0; place < KEEPERS && i < OPEN_QUESTIONS; i++)
		if (flying[place][i].due != 0 && (first < 0 || flying[place][i].due < flying[place][first].due))
			first = i;
	return first;
}

bool
tm_exchange_receive(int place, TmAnswer *answer)
{
	int			i = next_answer(place);

	if (i < 0 || flying[place][i].due > world)
		return false;
	*answer = flying[place][i].answer;
	answer->read_at = answer->wall_read_at = tm_raw_clock();
	answer->waited = world - flying[place][i].due;
	flying[place][i].due = 0;
	return true;
}

void
tm_exchange_await(int place, int64 span)
{
	int			i = next_answer(place);

	pass(Max(i < 0 ? span : Min(span, flying[place][i].due - world), 1));
}

static void
mark(int64 line)
{
	uint64		runs[3 * TM_TIMEKEEPERS];
	int			size = tm_timekeepers_put_runs((char *) runs, line);

	pass(present.stall);
	pg_atomic_write_u64(&tm_shared->resolved, line);
	printf("mark %ld %ld", world, line - EPOCH);
	for (int i = 0; i < size / sizeof(uint64); i += 3)
		printf(" %ld %ld %ld", pg_ntoh64(runs[i]), pg_ntoh64(runs[i + 1]) - EPOCH, pg_ntoh64(runs[i + 2]) - EPOCH);
	printf("\n");
}

/* The argument is the place of the timekeeper on this machine, or -1. */
int
main(int count, char **arguments)
{
	int			rounds = 0;

	used = fread(slots, sizeof(slots[0]), MOST_SLOTS, stdin);
	tm_shared = calloc(1, sizeof(TmShared));
	pg_atomic_init_u64(&tm_shared->grid, GRID);
	tm_shared->time.keepers[0].name[0] = 'x';
	if (atoi(arguments[1]) >= 0)
		tm_shared->time.keepers[atoi(arguments[1])].is_local = true;
	while (world < (int64) used * SLOT)
	{
		int64		due;
		int64		checked = tm_timekeepers_check(GRID, &due);
		int64		line = Min(checked, tm_clock_next() - present.behind) / GRID * GRID;

		if (line > Max(tm_get(&tm_shared->resolved), EPOCH))
			mark(line);
		else
			pass(Max(Min(due - tm_clock_running(), 500), 1));
		if (world > rounds * (int64) GRID)
		{
			rounds++;
			widths += Min(tm_get(&tm_shared->time.upper) - tm_get(&tm_shared->time.lower), 10 * GRID);
		}
	}
	for (int64 line = 0; line < LINES; line++)
		if (broken[line])
			printf("broken %ld\n", line * GRID);
	printf("width %ld\nadvice %ld\n", widths / rounds, most_advice);
	return 0;
}
