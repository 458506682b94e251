/*
 * rivals.c
 *		Remembers the decisions that the home refused because their identifier
 *		was taken.
 *
 * Two transactions that share an identifier, and prepare on different nodes at
 * the same time, look like one with two participants.  They are told apart only
 * when the second comes to the home: it brings the clock that its own part was
 * given.  An agent that finds that clock here rolls that part back, although the
 * identifier is committed.
 *
 * The refused transaction can write nothing, so this is kept in memory.  Agents
 * ask within about a second.
 */
#include "postgres.h"

#include "access/twophase.h"
#include "funcapi.h"
#include "miscadmin.h"
#include "storage/shmem.h"
#include "utils/builtins.h"

#include "commit/commit.h"
#include "node/node.h"

/* One more makes us forget the oldest. */
#define MAX_RIVALS 1024

typedef struct Rival
{
	int64		after;
	Oid			login;
	char		gid[GIDSIZE];	/* empty if the entry is free */
} Rival;

/* Guarded by prepared_lock. */
typedef struct Rivals
{
	int			next;
	Rival		entries[MAX_RIVALS];
} Rivals;

static Rivals *rivals;

Size
tm_rivals_size(void)
{
	return sizeof(Rivals);
}

void
tm_rivals_attach(void)
{
	bool		found;

	rivals = ShmemInitStruct("tidemark rivals", sizeof(Rivals), &found);
	if (!found)
		memset(rivals, 0, sizeof(Rivals));
}

void
tm_rivals_note(const char *gid, int64 after)
{
	Rival		rival = {.after = after,.login = GetAuthenticatedUserId()};

	strlcpy(rival.gid, gid, GIDSIZE);
	LWLockAcquire(tm_shared->prepared_lock, LW_EXCLUSIVE);
	rivals->entries[rivals->next] = rival;
	rivals->next = (rivals->next + 1) % MAX_RIVALS;
	LWLockRelease(tm_shared->prepared_lock);
}

PG_FUNCTION_INFO_V1(tm_rivals);
Datum
tm_rivals(PG_FUNCTION_ARGS)
{
	ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
	char	   *gid = text_to_cstring(PG_GETARG_TEXT_PP(0));

	InitMaterializedSRF(fcinfo, 0);
	LWLockAcquire(tm_shared->prepared_lock, LW_SHARED);
	for (int i = 0; i < MAX_RIVALS; i++)
	{
		Rival	   *rival = &rivals->entries[i];
		Datum		values[2] = {Int64GetDatum(rival->after), ObjectIdGetDatum(rival->login)};
		bool		nulls[2] = {0};

		if (rival->gid[0] != '\0' && strcmp(rival->gid, gid) == 0)
			tuplestore_putvalues(result->setResult, result->setDesc, values, nulls);
	}
	LWLockRelease(tm_shared->prepared_lock);
	PG_RETURN_VOID();
}
