/*
 * timekeepers.c
 *		Finds out for which grid lines this node's clock was right.
 *
 * A sync point keeps the commits of different nodes in order if, by one clock, all
 * commits at or below its line began before the line, and all replies above it left
 * after.  That clock is a timekeeper's (internal/timekeeper).  We keep two offsets to
 * our raw clock.  Timestamps come from the upper, which should be ahead of the
 * timekeeper, and replies wait by the lower, which should not be (commit/order.c).
 *
 * After each line the marker asks every timekeeper for its clock.  If two exchanges both
 * lie between the offsets, so did all the time between them, and the lines in that time
 * are sound.  Marks carry these runs of lines to the standby.  A slow exchange is passed
 * over, and a pause or a jump of either clock ends the run.
 *
 * Only the marker runs this file, but for the last two functions.  Times are in
 * microseconds.  model/timekeeper.pml checks the rules.
 */
#include "postgres.h"

#include <poll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "fmgr.h"
#include "port/pg_bswap.h"
#include "utils/builtins.h"

#include "node/node.h"

#define FORMAT			3
#define HALF_MAC		(TM_MAC_SIZE / 2)
#define MARGIN			500
#define WIDEST			15000
/* A timekeeper within this of the one that we go by is made to fit too. */
#define TOGETHER		2500
/* A timekeeper slews by a thousandth at most, and quartz adds a tenth of that. */
#define DRIFT(span)		((span) * 11 / 10000 + 1)
#define PUT_OFF			100000
#define SILENT_AFTER	250000
#define STEADY_AFTER	1000000
/* More than a restart's ceiling leads the clock. */
#define FLOOR_LEAD		1100000
#define SAMPLES			16
#define OPEN_QUESTIONS	128

typedef struct Datagram
{
	uint64		fields[4];		/* big-endian; see internal/timekeeper */
	uint8		mac[HALF_MAC];
} Datagram;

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
	Bounds		narrowest;		/* the offsets that have been in use since */
	uint64		floor;
	TmLine		ways[TM_TIMEKEEPERS];
} Question;

typedef struct Timekeeper
{
	int64		life;
	int64		heard_at;
	uint64		last_nonce;
	Bounds		samples[SAMPLES];
	int			sampled;

	/* The run, and its last exchange. */
	bool		runs;
	int64		from;
	int64		through;
	int64		left_at;
	Bounds		last;
	Bounds		narrowest;
} Timekeeper;

static Timekeeper keepers[TM_TIMEKEEPERS];
static Question questions[OPEN_QUESTIONS];
static uint64 nonce;
static Bounds offsets;
static pgsocket sock = PGINVALID_SOCKET;
static int	family;

/* The kernel stamps datagrams by the true wall clock, whatever a preloaded library shows. */
static int64
kernels_wall_clock(void)
{
	struct timespec now;

	(void) syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
	return (int64) now.tv_sec * 1000000 + now.tv_nsec / 1000;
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

static int
compare(const void *a, const void *b)
{
	return (*(const int64 *) a > *(const int64 *) b) - (*(const int64 *) a < *(const int64 *) b);
}

static Bounds
typical(const Timekeeper *keeper)
{
	int			count = Min(keeper->sampled, SAMPLES);
	int64		least[SAMPLES];
	int64		most[SAMPLES];

	for (int i = 0; i < count; i++)
	{
		least[i] = keeper->samples[i].least;
		most[i] = keeper->samples[i].most;
	}
	qsort(least, count, sizeof(int64), compare);
	qsort(most, count, sizeof(int64), compare);
	return (Bounds) {least[count / 2], most[(count - 1) / 2]};
}

/* Goes by the middle one of three timekeepers, and else by the first.  Safety does not rest on the choice. */
static void
steer(int64 now)
{
	Bounds		usual[TM_TIMEKEEPERS];
	Timekeeper *heard[TM_TIMEKEEPERS];
	int64		leads[TM_TIMEKEEPERS];
	int			count = 0;
	int64		chosen;
	Bounds		next = {PG_INT64_MAX, PG_INT64_MIN};

	for (Timekeeper *keeper = keepers; keeper < keepers + TM_TIMEKEEPERS; keeper++)
	{
		if (keeper->sampled == 0 || now - keeper->heard_at > SILENT_AFTER || now < keeper->heard_at)
			continue;
		usual[count] = typical(keeper);
		if (usual[count].most - usual[count].least > WIDEST - 2 * MARGIN)
			continue;
		leads[count] = usual[count].least / 2 + usual[count].most / 2;
		heard[count++] = keeper;
	}
	if (count == 0)
		return;
	if (count == TM_TIMEKEEPERS)
		qsort(leads, count, sizeof(int64), compare);
	chosen = leads[count == TM_TIMEKEEPERS ? 1 : 0];
	for (int i = 0; i < count; i++)
	{
		if (llabs(usual[i].least / 2 + usual[i].most / 2 - chosen) > TOGETHER)
			continue;
		next.least = Min(next.least, usual[i].least - MARGIN);
		next.most = Max(next.most, usual[i].most + MARGIN);

		/* A run can go on only while its last exchange fits. */
		if (heard[i]->runs && now - heard[i]->left_at < PUT_OFF)
		{
			next.least = Min(next.least, heard[i]->last.least - DRIFT(PUT_OFF));
			next.most = Max(next.most, heard[i]->last.most + DRIFT(PUT_OFF) + 1);
		}
	}
	offsets = next;
	for (int i = 0; i < OPEN_QUESTIONS; i++)
		narrow(&questions[i].narrowest, offsets);
	for (int i = 0; i < TM_TIMEKEEPERS; i++)
		narrow(&keepers[i].narrowest, offsets);
	pg_atomic_exchange_u64(&tm_shared->time.lower, offsets.least);
	pg_atomic_exchange_u64(&tm_shared->time.upper, offsets.most);
}

/* Says whether the exchange has extended a run. */
static bool
judge(Timekeeper *keeper, const Question *question, Bounds exchange, int64 reading, int64 now)
{
	int64		drift = DRIFT(Max(now - keeper->left_at, 0));

	if (keeper->sampled > 0)
	{
		Bounds		usual = typical(keeper);

		/* One of the two clocks has stood still or jumped. */
		if (exchange.least > usual.most + MARGIN || exchange.most < usual.least - MARGIN)
		{
			/* If it was ours, another timekeeper may have stood with it, and show nothing.  One that is often wrong ends only its own run. */
			bool		was_steady = keeper->runs && keeper->through - keeper->from >= STEADY_AFTER;

			for (int i = 0; i < TM_TIMEKEEPERS && was_steady; i++)
				keepers[i].runs = false;
			keeper->sampled = 0;
			keeper->runs = false;
		}
	}
	keeper->samples[keeper->sampled++ % SAMPLES] = exchange;
	if (keeper->sampled == 2 * SAMPLES)
		keeper->sampled = SAMPLES;
	keeper->heard_at = now;

	if (!fits(exchange, question->narrowest, 0))
		return false;
	if (!keeper->runs || !fits(exchange, keeper->narrowest, drift) || !fits(keeper->last, keeper->narrowest, drift))
	{
		if (keeper->runs && now >= keeper->left_at && now - keeper->left_at < PUT_OFF)
			return false;
		keeper->runs = true;
		keeper->from = Max(tm_get(&tm_shared->last), reading);
	}
	keeper->through = Min(question->closed, reading);
	keeper->left_at = question->left_at;
	keeper->last = exchange;
	keeper->narrowest = question->narrowest;
	return keeper->through > keeper->from;
}

static Datagram
word(const Question *question, const TmLine *way)
{
	Datagram	text = {{pg_hton64(FORMAT), 0, question->nonce, question->floor}};

	memcpy(&text.fields[1], way->key, TM_LINE_ID_SIZE);
	return text;
}

/* Takes one datagram, and says whether there was one. */
static bool
receive(bool *extended)
{
	Datagram	answer;
	char		control[CMSG_SPACE(sizeof(struct timespec))] pg_attribute_aligned(8);
	struct iovec body = {&answer, sizeof(answer)};
	struct msghdr header = {.msg_iov = &body,.msg_iovlen = 1,.msg_control = control,.msg_controllen = sizeof(control)};
	ssize_t		size = recvmsg(sock, &header, 0);
	int64		wall = kernels_wall_clock();
	int64		now = tm_raw_clock();
	int64		waited = 0;
	Question   *question;

	if (size != sizeof(answer))
		return size >= 0;
	question = &questions[answer.fields[0] % OPEN_QUESTIONS];
	if (question->nonce != answer.fields[0])
		return true;
	if (CMSG_FIRSTHDR(&header) != NULL)
	{
		struct timespec came;

		/* A step of the wall clock must not make the answer seem earlier than it was. */
		memcpy(&came, CMSG_DATA(CMSG_FIRSTHDR(&header)), sizeof(came));
		waited = wall - ((int64) came.tv_sec * 1000000 + came.tv_nsec / 1000) - llabs(wall - now - question->wall_lead) - 1;
		if (waited > now - question->left_at)
			waited = 0;
	}
	for (int i = 0; i < TM_TIMEKEEPERS; i++)
	{
		const TmLine *way = &question->ways[i];
		Timekeeper *keeper = &keepers[i];
		uint64		text[8];
		uint8		mac[TM_MAC_SIZE];
		int64		life = pg_ntoh64(answer.fields[1]);
		int64		reading = pg_ntoh64(answer.fields[3]);
		Datagram	asked = word(question, way);

		memcpy(text, asked.fields, sizeof(asked.fields));
		memcpy(text + 4, answer.fields, sizeof(answer.fields));
		if (way->address.salen == 0 || !tm_mac(way->key, sizeof(way->key), text, sizeof(text), mac) ||
			memcmp(mac, answer.mac, HALF_MAC) != 0 || (keeper->last_nonce != 0 && (int64) (question->nonce - keeper->last_nonce) <= 0))
			continue;
		if (keeper->life != life)
			*keeper = (Timekeeper) {.life = life};
		keeper->last_nonce = question->nonce;
		*extended |= judge(keeper, question, (Bounds) {reading - (now - Max(waited, 0)), (int64) pg_ntoh64(answer.fields[2]) - question->left_at}, reading, now) &&
			question->nonce == nonce;
	}
	return true;
}

static bool
open_socket(int wanted)
{
	if (sock != PGINVALID_SOCKET)
		return family == wanted;
	if (!pg_strong_random(&nonce, sizeof(nonce)))
		return false;
	family = wanted;
	sock = socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
	if (sock != PGINVALID_SOCKET)
		(void) setsockopt(sock, SOL_SOCKET, SO_TIMESTAMPNS, &(int) {1}, sizeof(int));
	return sock != PGINVALID_SOCKET;
}

static void
ask(void)
{
	TmLine		ways[TM_TIMEKEEPERS];
	Question   *question = NULL;

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	memcpy(ways, tm_shared->time.ways, sizeof(ways));
	LWLockRelease(tm_shared->lock);
	for (TmLine *way = ways; way < ways + TM_TIMEKEEPERS; way++)
	{
		Datagram	text;
		uint8		mac[TM_MAC_SIZE];

		if (way->address.salen == 0 || !open_socket(way->address.addr.ss_family))
			continue;
		if (question == NULL)
		{
			question = &questions[++nonce % OPEN_QUESTIONS];
			question->nonce = nonce;
			question->closed = tm_clock_next();
			question->floor = pg_hton64(question->closed - tm_clock_running() > FLOOR_LEAD ? question->closed : 0);
			question->narrowest = offsets;
			memcpy(question->ways, ways, sizeof(ways));
			question->left_at = tm_raw_clock();
			question->wall_lead = kernels_wall_clock() - question->left_at;
		}
		text = word(question, way);
		if (!tm_mac(way->key, sizeof(way->key), text.fields, sizeof(text.fields), mac))
			continue;
		memcpy(text.mac, mac, HALF_MAC);
		(void) sendto(sock, &text, sizeof(text), 0, (struct sockaddr *) &way->address.addr, way->address.salen);
	}
}

/* Says whether the last question has extended a run by then. */
static bool
listen_for(int64 span)
{
	int64		until = tm_monotonic() + span;
	bool		extended = false;

	while (sock != PGINVALID_SOCKET)
	{
		int64		left;

		for (int strays = 0; strays < OPEN_QUESTIONS * TM_TIMEKEEPERS && receive(&extended); strays++)
			;
		left = until - tm_monotonic();
		if (extended || left <= 0 || left > span)
			break;
		(void) ppoll(&(struct pollfd) {.fd = sock,.events = POLLIN}, 1, &(struct timespec) {.tv_nsec = left * 1000}, NULL);
	}
	return extended;
}

/*
 * Checks the clock at each multiple of TM_ASK_EVERY_US, which are the lines of the default
 * grid, and gives the last.  The question leaves just after that time, so that the
 * timekeeper's clock has reached it too.
 */
int64
tm_timekeepers_check(void)
{
	static int64 checked;
	int64		line = tm_clock_running() - TM_ASK_AFTER_US;

	line -= line % TM_ASK_EVERY_US;
	if (line == checked)
		return line;
	(void) listen_for(0);
	for (int tries = 0; tries < 2; tries++)
	{
		bool		extended;

		ask();
		extended = listen_for(Min(offsets.most - offsets.least, WIDEST) + 2000);
		steer(tm_raw_clock());
		if (extended)
			break;
	}
	checked = line;
	return line;
}

/* Writes the runs for a mark, and gives their size.  A later life starts above the mark, but perhaps not above more. */
int
tm_timekeepers_put_runs(char *to, int64 resolved)
{
	char	   *start = to;

	for (Timekeeper *keeper = keepers; keeper < keepers + TM_TIMEKEEPERS; keeper++)
	{
		int64		from = Max(keeper->from, tm_get(&tm_shared->time.spoiled));
		int64		through = Min(keeper->through, resolved);
		uint64		fields[] = {pg_hton64(keeper->life), pg_hton64(from), pg_hton64(through)};

		if (!keeper->runs || through <= from)
			continue;
		memcpy(to, fields, sizeof(fields));
		to += sizeof(fields);
	}
	return to - start;
}

/* A server that is no primary goes by its own clock again. */
void
tm_timekeepers_forget(void)
{
	tm_shared->time.named = false;
	pg_atomic_exchange_u64(&tm_shared->time.upper, 0);
	memset(keepers, 0, sizeof(keepers));
	memset(questions, 0, sizeof(questions));
	offsets = (Bounds) {0};
}

/* For how long a reply above this line must still wait.  Instead of a long wait, the line is given up. */
int64
tm_timekeepers_hold(int64 line)
{
	int64		now = tm_raw_clock();
	int64		left;

	pg_memory_barrier();
	if (tm_get(&tm_shared->time.upper) == 0)
		return 0;
	pg_read_barrier();
	left = line - now - tm_get(&tm_shared->time.lower);
	if (left <= TM_LONGEST_HOLD_US)
		return left;
	tm_raise(&tm_shared->time.spoiled, line);
	return 0;
}

/* name_timekeeper(place, host, port, key) counts places from 1.  A key that is empty leaves the way as it is, and a NULL takes it away. */
PG_FUNCTION_INFO_V1(tm_name_timekeeper);
Datum
tm_name_timekeeper(PG_FUNCTION_ARGS)
{
	int			place = PG_ARGISNULL(0) ? -1 : PG_GETARG_INT32(0) - 1;
	bool		gone = PG_ARGISNULL(1) || PG_ARGISNULL(2) || PG_ARGISNULL(3);
	TmLine		way = {0};

	if (place < 0 || place >= TM_TIMEKEEPERS || !tm_is_primary())
		PG_RETURN_VOID();
	if (!gone)
		tm_line_set(&way, text_to_cstring(PG_GETARG_TEXT_PP(1)), PG_GETARG_INT32(2), PG_GETARG_BYTEA_PP(3));
	LWLockAcquire(tm_shared->lock, LW_EXCLUSIVE);
	if (gone || way.address.salen != 0)
		tm_shared->time.ways[place] = way;
	tm_shared->time.named = true;
	LWLockRelease(tm_shared->lock);
	PG_RETURN_VOID();
}
