/*
 * waits.c
 *		Names the waits that an application meets, so that pg_stat_activity tells them apart.
 */
#include "postgres.h"

#include "utils/wait_event.h"

#include "node/node.h"

static const char *const names[TM_WAITS] = {
	[TM_WAIT_PARTNER] = "TidemarkPartner",
	[TM_WAIT_LATE_PARTNER] = "TidemarkLatePartner",
	[TM_WAIT_RENEWAL] = "TidemarkRenewal",
	[TM_WAIT_GRID_LINE] = "TidemarkGridLine",
	[TM_WAIT_CLOCK] = "TidemarkClock",
	[TM_WAIT_LEASE] = "TidemarkLease",
	[TM_WAIT_PART] = "TidemarkPart",
	[TM_WAIT_PACE] = "TidemarkPace",
};

uint32		tm_wait_events[TM_WAITS];

/*
 * In the postmaster, since a backend that has committed must not fail to name its wait.
 * Before version 17 an extension can name a wait only after a kind of lock, so the type is LWLock there.
 */
void
tm_waits_attach(void)
{
	for (int i = 0; i < TM_WAITS; i++)
	{
#if PG_VERSION_NUM >= 170000
		tm_wait_events[i] = WaitEventExtensionNew(names[i]);
#else
		int			tranche = LWLockNewTrancheId();

		LWLockRegisterTranche(tranche, names[i]);
		tm_wait_events[i] = PG_WAIT_LWLOCK | tranche;
#endif
	}
}
