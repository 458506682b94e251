/*
 * announce.c
 *		Tells a transaction's home who may decide it, before a part is prepared.
 *
 * Any role can read an identifier in pg_prepared_xacts.  If the home let that
 * role decide it, an agent could neither commit the part, since the decider may
 * be a stranger, nor roll it back, since the decider may be the part's own client
 * under another login.  So the home must refuse such a decision, and to do that
 * it must know beforehand whose the part is.  It learns that in one of two ways.
 *
 * An identifier that ends in ":login=<name>" says so itself, at no cost.
 *
 * For any other, PREPARE first waits while this server's agent carries the names
 * of the roles that may speak for the part to tidemark.announcements on the home
 * (internal/primary/resolver/announce.go).  It holds back no mark meanwhile.
 *
 * Writes must go on without an agent, so the wait is short, and the part is then
 * prepared unannounced.  An announcement is not durable either.  If the home
 * takes a stranger's decision for want of one, the part stays prepared until a
 * person has said what it is.
 */
#include "postgres.h"

#include "access/twophase.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/shmem.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/wait_event.h"

#include "commit/commit.h"
#include "gate/gate.h"
#include "node/node.h"

#define LOGIN_MARKER ":login="

typedef enum Answer
{
	ANSWER_NONE,
	ANSWER_GO_ON,
	ANSWER_DECIDED				/* the home has committed another transaction under this identifier */
} Answer;

/* A backend that waits for its part to be announced. */
typedef struct Request
{
	TransactionId xid;			/* invalid if it does not wait */
	Oid			owner;
	Answer		answer;
	char		gid[GIDSIZE];
} Request;

/* Guarded by prepared_lock. */
typedef struct Requests
{
	int64		listed_at;		/* by the agent, on the monotonic clock; 0 if never */
	int			waiting;
	Request		by_backend[FLEXIBLE_ARRAY_MEMBER];
} Requests;

static Requests *requests;
static Request *mine;

Size
tm_announce_size(void)
{
	return add_size(offsetof(Requests, by_backend), mul_size(MaxBackends, sizeof(Request)));
}

void
tm_announce_attach(void)
{
	bool		found;

	requests = ShmemInitStruct("tidemark announcements", tm_announce_size(), &found);
	if (!found)
		memset(requests, 0, tm_announce_size());
}

/* The login that an identifier names, or NULL. */
const char *
tm_gid_login(const char *gid)
{
	const char *marker = strstr(gid, LOGIN_MARKER);

	return marker != NULL ? marker + strlen(LOGIN_MARKER) : NULL;
}

static bool
names_a_member_of(const char *gid, Oid owner)
{
	const char *name = tm_gid_login(gid);
	Oid			login = name != NULL && strlen(name) < NAMEDATALEN ? get_role_oid(name, true) : InvalidOid;

	return OidIsValid(login) && is_member_of_role(login, owner);
}

/*
 * A tenth of tidemark.stall_timeout.  By default that is half of the time after
 * which a part that the client has already prepared is taken for abandoned.
 */
static int64
timeout_us(void)
{
	return (int64) tm_stall_timeout_ms * 100;
}

/* Makes the request, unless no agent has looked for one lately. */
static void
ask(const char *gid)
{
	TransactionId xid = GetTopTransactionId();

	Assert(mine == NULL && MyProcNumber < MaxBackends);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	if (requests->listed_at != 0 && tm_monotonic() - requests->listed_at < timeout_us())
	{
		mine = &requests->by_backend[MyProcNumber];
		*mine = (Request) {.xid = xid,.owner = GetUserId()};
		strlcpy(mine->gid, gid, GIDSIZE);
		requests->waiting++;
	}
	LWLockRelease(tm_shared->prepared_lock);
}

/* Also called at the end of every transaction, since the wait can be interrupted. */
void
tm_announce_withdraw(void)
{
	if (mine == NULL)
		return;
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	mine->xid = InvalidTransactionId;
	requests->waiting--;
	LWLockRelease(tm_shared->prepared_lock);
	mine = NULL;
}

static Answer
await_answer(void)
{
	int64		deadline = tm_monotonic() + timeout_us();

	for (;;)
	{
		int64		left = deadline - tm_monotonic();
		Answer		answer;

		LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
		answer = mine->answer;
		LWLockRelease(tm_shared->prepared_lock);
		if (answer != ANSWER_NONE || left <= 0)
			return answer;
		(void) WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, left / 1000 + 1, PG_WAIT_EXTENSION);
		ResetLatch(MyLatch);
		CHECK_FOR_INTERRUPTS();
	}
}

/* Before a part is prepared, and before it takes its floor. */
void
tm_announce(const char *gid)
{
	Answer		answer;

	if (tm_internal || names_a_member_of(gid, GetUserId()))
		return;
	tm_fence_check(TM_NEED_OPEN);
	ask(gid);
	if (mine == NULL)
		return;
	answer = await_answer();
	tm_announce_withdraw();
	if (answer == ANSWER_DECIDED)
		ereport(ERROR,
				(errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
				 errmsg("cannot prepare \"%s\": its home has already committed a transaction with this identifier", gid),
				 errhint("Roll the transaction back on every node, and run it again with a new identifier.")));
}

PG_FUNCTION_INFO_V1(tm_unannounced_parts);
Datum
tm_unannounced_parts(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;

	InitMaterializedSRF(fcinfo, 0);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	requests->listed_at = tm_monotonic();
	for (int i = 0; i < MaxBackends && requests->waiting > 0; i++)
	{
		Request    *request = &requests->by_backend[i];
		Datum		values[3];
		bool		nulls[3] = {0};

		if (!TransactionIdIsValid(request->xid) || request->answer != ANSWER_NONE)
			continue;
		values[0] = Int64GetDatum(request->xid);
		values[1] = CStringGetTextDatum(request->gid);
		values[2] = ObjectIdGetDatum(request->owner);
		tuplestore_putvalues(result->setResult, result->setDesc, values, nulls);
	}
	LWLockRelease(tm_shared->prepared_lock);
	PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(tm_part_announced);
Datum
tm_part_announced(PG_FUNCTION_ARGS)
{
	TransactionId xid = (TransactionId) PG_GETARG_INT64(0);

	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	for (int i = 0; i < MaxBackends; i++)
	{
		if (requests->by_backend[i].xid != xid)
			continue;
		requests->by_backend[i].answer = PG_GETARG_BOOL(1) ? ANSWER_DECIDED : ANSWER_GO_ON;
		SetLatch(&GetPGProcByNumber(i)->procLatch);
	}
	LWLockRelease(tm_shared->prepared_lock);
	PG_RETURN_VOID();
}
