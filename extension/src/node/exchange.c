/*
 * exchange.c
 *		Carries the marker's questions to the timekeepers, and their answers back.
 *
 * Whoever renews the lease lists the timekeepers, and gives an address and a key for
 * each.  Questions go by signed datagram.  Each also lies in shared memory, where the
 * server's agent fetches it if datagrams to that timekeeper get no answer.
 *
 * Both ends take a datagram's time of arrival from the kernel, so that the wait for a
 * core does not count as a part of the round trip.  internal/timekeeper has the layout,
 * and timekeepers.c draws the conclusions.
 */
#include "postgres.h"

#include <poll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "access/htup_details.h"
#include "catalog/pg_type.h"
#include "common/ip.h"
#include "funcapi.h"
#include "port/pg_bswap.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/wait_event.h"

#include "node/node.h"

/* Tells these datagrams from those for a partner, which go to the same port. */
#define FORMAT			INT64CONST(0x74696d65)
#define CARRIED_POLL_US	250
#define LONGEST_CALL_MS	1000

static struct
{
	bool		is_open;
	pgsocket	fd;
	int			family;
}			sockets[TM_TIMEKEEPERS];

static int64
microseconds(struct timespec time)
{
	return (int64) time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

/* The kernel stamps datagrams by the true wall clock, whatever a preloaded library shows. */
int64
tm_kernels_wall_clock(void)
{
	struct timespec now;

	(void) syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
	return microseconds(now);
}

static TmLine
way_to(int place)
{
	TmLine		way;

	SpinLockAcquire(&tm_shared->time.mutex);
	way = tm_shared->time.keepers[place].way;
	SpinLockRelease(&tm_shared->time.mutex);
	return way;
}

static bool
open_socket(int place, int family)
{
	if (sockets[place].is_open && sockets[place].family == family)
		return true;
	if (sockets[place].is_open)
		close(sockets[place].fd);
	sockets[place].family = family;
	sockets[place].fd = socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
	sockets[place].is_open = sockets[place].fd != PGINVALID_SOCKET;
	if (sockets[place].is_open)
		(void) setsockopt(sockets[place].fd, SOL_SOCKET, SO_TIMESTAMPNS, &(int) {1}, sizeof(int));
	return sockets[place].is_open;
}

static bool
is_silent(const TmTimekeeper *keeper)
{
	return keeper->unanswered >= TM_SILENT_AFTER;
}

/* Asks the timekeeper at a place of the list, if there is a way to it.  A failure is as good as a loss on the way. */
void
tm_exchange_ask(int place, uint64 nonce, int64 life, int64 advice, int64 room)
{
	TmTimekeeper *keeper = &tm_shared->time.keepers[place];
	TmLine		way = way_to(place);
	TmTimeQuestion question = {{pg_hton64(FORMAT), 0, pg_hton64(nonce), pg_hton64(life), pg_hton64(advice), pg_hton64(room)}};
	uint8		mac[TM_MAC_SIZE];
	bool		carried;

	memcpy(&question.fields[1], way.key, TM_LINE_ID_SIZE);
	if (way.address.salen == 0 || !tm_mac(way.key, sizeof(way.key), question.fields, sizeof(question.fields), mac))
		return;
	memcpy(question.mac, mac, sizeof(question.mac));
	if (open_socket(place, way.address.addr.ss_family))
		(void) sendto(sockets[place].fd, &question, sizeof(question), 0, (struct sockaddr *) &way.address.addr, way.address.salen);

	SpinLockAcquire(&tm_shared->time.mutex);
	keeper->unanswered = Min(keeper->unanswered + 1, TM_SILENT_AFTER);
	keeper->question = question;
	carried = keeper->has_question = is_silent(keeper);
	SpinLockRelease(&tm_shared->time.mutex);
	if (carried)
		ConditionVariableBroadcast(&tm_shared->time.asked);
}

static bool
decode(int place, const TmTimeAnswer *text, TmAnswer *answer)
{
	TmLine		way = way_to(place);
	uint8		mac[TM_MAC_SIZE];

	answer->nonce = pg_ntoh64(text->fields[0]);
	answer->life = pg_ntoh64(text->fields[1]);
	answer->arrived = pg_ntoh64(text->fields[2]);
	answer->left = pg_ntoh64(text->fields[3]);
	return way.address.salen != 0 && tm_mac(way.key, sizeof(way.key), text->fields, sizeof(text->fields), mac) &&
		memcmp(mac, text->mac, sizeof(text->mac)) == 0;
}

static bool
receive_carried(int place, TmAnswer *answer)
{
	TmTimekeeper *keeper = &tm_shared->time.keepers[place];
	TmTimeAnswer text;

	SpinLockAcquire(&tm_shared->time.mutex);
	text = keeper->answer;
	*answer = (TmAnswer) {.read_at = keeper->answered_at};
	keeper->answered_at = 0;
	SpinLockRelease(&tm_shared->time.mutex);
	return answer->read_at != 0 && decode(place, &text, answer);
}

/* Takes a timekeeper's next answer, and says whether there was one. */
bool
tm_exchange_receive(int place, TmAnswer *answer)
{
	for (int strays = 0; sockets[place].is_open && strays < 64; strays++)
	{
		TmTimeAnswer text;
		char		control[CMSG_SPACE(sizeof(struct timespec))] pg_attribute_aligned(8);
		struct iovec body = {&text, sizeof(text)};
		struct msghdr header = {.msg_iov = &body,.msg_iovlen = 1,.msg_control = control,.msg_controllen = sizeof(control)};
		ssize_t		size = recvmsg(sockets[place].fd, &header, 0);
		struct timespec came;

		if (size < 0)
			break;
		answer->wall_read_at = tm_kernels_wall_clock();
		answer->read_at = tm_raw_clock();
		answer->waited = 0;
		if (size != sizeof(text) || !decode(place, &text, answer))
			continue;
		if (CMSG_FIRSTHDR(&header) != NULL)
		{
			memcpy(&came, CMSG_DATA(CMSG_FIRSTHDR(&header)), sizeof(came));
			answer->waited = answer->wall_read_at - microseconds(came);
		}
		tm_shared->time.keepers[place].unanswered = 0;
		return true;
	}
	return receive_carried(place, answer);
}

/* Returns after so long, or when a timekeeper may have answered. */
void
tm_exchange_await(int place, int64 span)
{
	if (is_silent(&tm_shared->time.keepers[place]))
		span = Min(span, CARRIED_POLL_US);
	pgstat_report_wait_start(PG_WAIT_EXTENSION);
	(void) ppoll(&(struct pollfd) {.fd = sockets[place].fd,.events = POLLIN}, sockets[place].is_open,
				 &(struct timespec) {.tv_sec = span / 1000000,.tv_nsec = span % 1000000 * 1000}, NULL);
	pgstat_report_wait_end();
}

static TmTimekeeper *
keeper_at(int32 place)
{
	if (place < 1 || place > TM_TIMEKEEPERS)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("a timekeeper's place must be between 1 and %d", TM_TIMEKEEPERS)));
	return &tm_shared->time.keepers[place - 1];
}

/* A socket that leads to one of this machine's own addresses takes that as its source. */
static bool
is_local(const SockAddr *address)
{
	SockAddr	source = {.salen = sizeof(source.addr)};
	char		hosts[2][NI_MAXHOST];
	pgsocket	fd = socket(address->addr.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
	bool		known = connect(fd, (const struct sockaddr *) &address->addr, address->salen) == 0 &&
		getsockname(fd, (struct sockaddr *) &source.addr, &source.salen) == 0;

	close(fd);
	return known && pg_getnameinfo_all(&source.addr, source.salen, hosts[0], NI_MAXHOST, NULL, 0, NI_NUMERICHOST) == 0 &&
		pg_getnameinfo_all(&address->addr, address->salen, hosts[1], NI_MAXHOST, NULL, 0, NI_NUMERICHOST) == 0 &&
		strcmp(hosts[0], hosts[1]) == 0;
}

/* name_timekeeper(place, name, host, port, key) empties the place if the name is empty.  Without a key, a way to the same name stays. */
PG_FUNCTION_INFO_V1(tm_name_timekeeper);
Datum
tm_name_timekeeper(PG_FUNCTION_ARGS)
{
	TmTimekeeper *keeper = keeper_at(PG_GETARG_INT32(0));
	TmTimekeeper named = {.unanswered = TM_SILENT_AFTER};

	if (!tm_is_primary())
		PG_RETURN_VOID();
	text_to_cstring_buffer(PG_GETARG_TEXT_PP(1), named.name, sizeof(named.name));
	tm_line_set(&named.way, text_to_cstring(PG_GETARG_TEXT_PP(2)), PG_GETARG_INT32(3), PG_GETARG_BYTEA_PP(4));
	named.is_local = named.way.address.salen != 0 && is_local(&named.way.address);
	SpinLockAcquire(&tm_shared->time.mutex);
	if (named.way.address.salen != 0 || strcmp(keeper->name, named.name) != 0)
		*keeper = named;
	tm_shared->time.named = true;
	SpinLockRelease(&tm_shared->time.mutex);
	PG_RETURN_VOID();
}

/* Gives the list, which is NULL until there has been one, those of it that answer no datagrams, and the last mark's runs. */
PG_FUNCTION_INFO_V1(tm_timekeepers);
Datum
tm_timekeepers(PG_FUNCTION_ARGS)
{
	TmTime		time;
	ArrayBuildState *names = initArrayResult(TEXTOID, CurrentMemoryContext, false);
	ArrayBuildState *silent = initArrayResult(TEXTOID, CurrentMemoryContext, false);
	Datum		values[3];
	TupleDesc	columns;

	SpinLockAcquire(&tm_shared->time.mutex);
	time = tm_shared->time;
	SpinLockRelease(&tm_shared->time.mutex);
	for (TmTimekeeper *keeper = time.keepers; keeper < time.keepers + TM_TIMEKEEPERS && keeper->name[0] != '\0'; keeper++)
	{
		accumArrayResult(names, CStringGetTextDatum(keeper->name), false, TEXTOID, CurrentMemoryContext);
		if (is_silent(keeper))
			accumArrayResult(silent, CStringGetTextDatum(keeper->name), false, TEXTOID, CurrentMemoryContext);
	}
	values[0] = makeArrayResult(names, CurrentMemoryContext);
	values[1] = makeArrayResult(silent, CurrentMemoryContext);
	values[2] = PointerGetDatum(cstring_to_text_with_len(time.runs, time.runs_size));
	(void) get_call_result_type(fcinfo, NULL, &columns);
	PG_RETURN_DATUM(HeapTupleGetDatum(heap_form_tuple(BlessTupleDesc(columns), values, (bool[]) {!time.named, false, false})));
}

/*
 * carry_time(place, answer) hands in a timekeeper's answer, unless that is empty, and waits
 * for the next question.  It gives NULL if there is none, as when datagrams pass again.
 */
PG_FUNCTION_INFO_V1(tm_carry_time);
Datum
tm_carry_time(PG_FUNCTION_ARGS)
{
	TmTime	   *time = &tm_shared->time;
	TmTimekeeper *keeper = keeper_at(PG_GETARG_INT32(0));
	bytea	   *answer = PG_GETARG_BYTEA_PP(1);
	int64		now = tm_raw_clock();
	TmTimeQuestion question;
	bool		asked;

	tm_keep_calls_out_of_the_log();
	SpinLockAcquire(&time->mutex);
	if (VARSIZE_ANY_EXHDR(answer) == sizeof(keeper->answer))
	{
		memcpy(&keeper->answer, VARDATA_ANY(answer), sizeof(keeper->answer));
		keeper->answered_at = now;
	}
	SpinLockRelease(&time->mutex);
	ConditionVariablePrepareToSleep(&time->asked);
	do
	{
		SpinLockAcquire(&time->mutex);
		question = keeper->question;
		asked = keeper->has_question && is_silent(keeper);
		keeper->has_question = false;
		SpinLockRelease(&time->mutex);
	} while (!asked && is_silent(keeper) && !ConditionVariableTimedSleep(&time->asked, LONGEST_CALL_MS, PG_WAIT_EXTENSION));
	ConditionVariableCancelSleep();
	if (!asked)
		PG_RETURN_NULL();
	PG_RETURN_BYTEA_P(cstring_to_text_with_len((char *) &question, sizeof(question)));
}
