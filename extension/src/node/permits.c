/*
 * permits.c
 *		Short permits, under which a server is read without asking anybody.
 *
 * Somebody who would know says that a server is current.  That is a permit, which runs from
 * before the question.  While it lasts, nothing is confirmed to a client that this server lacks:
 *
 *	- The primary's leader has the word of its partner.  A successor has that partner
 *	  dismiss the leader, and then waits out the permit (internal/lease/rival.go).
 *	- A leader of the standby has the word of etcd, and a successor waits likewise.
 *	- A replica has the word of its leader, who waits for it meanwhile (holders.c).
 *
 * That needs a clock which the machine cannot be frozen with: its own if it runs under
 * no hypervisor, or else the hypervisor's.  Without one, only another machine can
 * tell that the permit still runs, and readers ask the partner by a datagram (line.c).
 *
 * model/permits.pml checks these rules, and journal/permits-for-reads.md has the other designs.
 */
#include "postgres.h"

#include <fcntl.h>
#include <time.h>

#include "utils/guc.h"

#include "node/node.h"

/* As FD_TO_CLOCKID in clock_gettime(2). */
#define CLOCK_OF(device) ((~(clockid_t) (device) * 8) | 3)

typedef enum Freezes
{
	FIND_OUT,
	NEVER_FROZEN,
	MAY_BE_FROZEN
} Freezes;

static int	freezes = FIND_OUT;
static char *host_clock_device;

/* The postmaster finds these out. */
static bool on_bare_metal;
static int	host_clock = -1;

static bool
trusts_own_clock(void)
{
	return freezes == NEVER_FROZEN || (freezes == FIND_OUT && on_bare_metal);
}

/* The second reading is 0 if the machine has no clock that is sure to run. */
TmMoment
tm_moment(void)
{
	TmMoment	now = {.own = tm_monotonic()};
	struct timespec host;

	if (trusts_own_clock())
		now.running = now.own;
	else if (freezes == FIND_OUT && host_clock >= 0 && clock_gettime(CLOCK_OF(host_clock), &host) == 0)
		now.running = (int64) host.tv_sec * USECS_PER_SEC + host.tv_nsec / 1000;
	return now;
}

/* The hypervisor's clock is a wall clock, and may be set back. */
bool
tm_is_surely_within(TmMoment now, TmMoment start, int64 span)
{
	return start.running != 0 && now.running >= start.running && now.running - start.running < span && now.own - start.own < span;
}

/* The partner has said that this server leads, in answer to a question from that moment. */
void
tm_note_partners_word(TmMoment asked_at)
{
	TmPermits  *permits = &tm_shared->permits;

	SpinLockAcquire(&permits->mutex);
	if (asked_at.own > permits->led_at.own)
	{
		permits->led_at = asked_at;
		permits->is_renewing = false;
	}
	SpinLockRelease(&permits->mutex);
}

/*
 * Does the primary's leader hold a permit from its partner?  The answers to commits renew that.  Where there
 * are none, one reader is told no before the permit ends, and so renews it for all.
 */
bool
tm_leads_under_permit(void)
{
	static TmMoment led_at;
	TmPermits  *permits = &tm_shared->permits;
	TmMoment	now = tm_moment();
	int64		usable = TM_USABLE(TM_PRIMARYS_PERMIT_US);
	bool		must_renew;

	if (now.running == 0 || tm_commit_awaits_renewal)
		return false;
	if (tm_is_surely_within(now, led_at, usable * 3 / 4))
		return true;
	SpinLockAcquire(&permits->mutex);
	led_at = permits->led_at;
	must_renew = !permits->is_renewing && now.own - led_at.own >= usable * 3 / 4;
	permits->is_renewing |= must_renew;
	SpinLockRelease(&permits->mutex);
	return !must_renew && tm_is_surely_within(now, led_at, usable);
}

static const char *
show_why(void)
{
	if (tm_moment().running == 0)
		return "";
	return freezes == NEVER_FROZEN ? "tidemark.clock_freezes is never" : on_bare_metal ? "it runs under no hypervisor" : "it reads its hypervisor's clock";
}

void
tm_permits_init(void)
{
	static const struct config_enum_entry choices[] = {
		{"auto", FIND_OUT, false},
		{"never", NEVER_FROZEN, false},
		{"possible", MAY_BE_FROZEN, false},
		{NULL, 0, false}
	};
	static char *only_shown;

	/*
	 * "never" takes a round trip to the partner out of each plain read: see journal/permits-for-reads.md for the figures.  It is not
	 * the default, because a virtual machine that is offered no clock by its hypervisor cannot tell whether it is true.  Set it where
	 * the hypervisor lets a guest's clocks run on through a pause or a move, and no snapshot of its memory is restored.
	 */
	DefineCustomEnumVariable("tidemark.clock_freezes",
							 "Whether this machine can be frozen together with its clocks.",
							 "If it cannot, or that would show, plain reads ask no other machine.",
							 &freezes, FIND_OUT, choices,
							 PGC_POSTMASTER, 0, NULL, NULL, NULL);
	DefineCustomStringVariable("tidemark.host_clock_device",
							   "The device through which the hypervisor shows its own clock.",
							   NULL, &host_clock_device, "/dev/tidemark-running-clock",
							   PGC_POSTMASTER, GUC_SUPERUSER_ONLY, NULL, NULL, NULL);
	DefineCustomStringVariable("tidemark.no_hidden_freeze",
							   "Why this machine cannot be frozen unnoticed. It is empty if it can.",
							   NULL, &only_shown, "",
							   PGC_INTERNAL, GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE | GUC_SUPERUSER_ONLY, NULL, NULL, show_why);
	on_bare_metal = tm_has_no_hypervisor();
	host_clock = open(host_clock_device, O_RDONLY | O_CLOEXEC);
}
