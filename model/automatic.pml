/*
 * The automatic failover, for Spin. It cannot be called off, so what matters is when it begins. What follows is the ordinary
 * failover, which handoff.pml lets begin at any time. Only as much of that is here as shows that a coordinator may die in it.
 *
 * Steps and time are as in handoff.pml, but for one thing: a primary that can renew its lease does so once in each tick.
 * One whose lease has lapsed behind a cut link may be unable to, and leaves a sign of life instead.
 * Each WITHOUT_ switch removes one safeguard, and automatic_test.go checks that Spin then finds the failure.
 */
#define LEASE		2
#define AFTER		2
#define MAX_LOSS	1
#define RENEWALS	3

mtype = { open, revoked, swapped };

/* etcd */
bit quorum = 1;
mtype phase = open;
byte revision;			/* of the last renewal */
byte cost;				/* that renewal's time less the secured watermark */
bit sign;				/* of life, which the lookout has not read */
bit rejoined = 1;		/* the standby has followed this primary */

/* The primary. While its leaders move or restart, its servers answer and renew nothing. While it is upgraded they may not even answer. */
mtype = { well, restarting, upgrading, lost };
mtype region = well;
bit cut;				/* from the standby, but not from the witness */
bit renewed;			/* in this tick, or it has left a sign */
byte lease, unsecured;
byte missed;			/* the ticks since it last turned to etcd in which that had a quorum */
bit stayed = 1;			/* since that renewal it has been within the standby's reach, and neither lost nor upgraded */

/* The standby. A change may turn out to fail, or to leave a node unable to open. */
bit backlog, spoiled;
bit found_spoiled, inspected = 1;	/* what its agents last found, and whether nothing has been applied since */

/* The coordinator. It loses all of this when it dies, except that a request which it has sent may still arrive. */
byte seen, watched;
byte quiet = LEASE;		/* what is left of a lease from when it first saw that revision */
byte unread;			/* ticks since its last reading */
bit sent;
byte sent_for;
bit overtaken;			/* that request, by a sign of life */

bit needless, too_costly, stuck, twice;

#define LESS(x)			x = (x > 0 -> x - 1 : 0)
#define MORE(x, most)	x = (x < most -> x + 1 : x)

#ifdef WITHOUT_A_QUORUM_THROUGHOUT
#define SILENT		(quiet == 0)
#else
#define SILENT		(watched >= AFTER && unread == 0)
#endif
#ifdef WITHOUT_ASKING_THE_SERVERS
#define MUTE		true
#else
#define MUTE		(cut || region == lost || region == upgrading)
#endif
#ifdef WITHOUT_SPARING_AN_UPGRADE
#define IN_SERVICE	true
#else
#define IN_SERVICE	(region != upgrading)
#endif
#ifdef WITHOUT_THE_LIMIT
#define CHEAP		true
#else
#define CHEAP		(cost <= MAX_LOSS)
#endif
#if defined(WITHOUT_THE_OBJECTIONS)
#define CAN_OPEN	(!backlog && inspected)
#elif defined(WITHOUT_APPLYING_FIRST)
#define CAN_OPEN	(inspected && !found_spoiled)
#elif defined(WITHOUT_A_FRESH_INSPECTION)
#define CAN_OPEN	(!backlog && !found_spoiled)
#else
#define CAN_OPEN	(!backlog && inspected && !found_spoiled)
#endif
#ifdef WITHOUT_THE_REJOIN
#define FOLLOWS		true
#else
#define FOLLOWS		rejoined
#endif

#ifdef WITHOUT_SIGNS_OF_LIFE
#define SHOW_LIFE	skip
#else
#define SHOW_LIFE	sign = 1; overtaken = sent
#endif

/* Any change of the role record fails a request that is on its way. */
inline change_role() {
	sent = 0; sent_for = 0; overtaken = 0
}

proctype primary() {
end:
	do
	:: d_step { region == well && quorum && phase == open && !renewed && revision < RENEWALS ->
		revision++; cost = unsecured; lease = LEASE; renewed = 1; missed = 0; stayed = !cut }
	/* lease.ShowLife */
	:: d_step { region == well && quorum && phase == open && !renewed && cut && lease == 0 -> SHOW_LIFE; renewed = 1; missed = 0 }
	:: d_step { region != upgrading -> region = well }
	:: d_step { region != upgrading -> region = restarting }
	:: d_step { region != upgrading -> region = lost; stayed = 0 }
	:: d_step { region == well && phase == open -> region = upgrading; stayed = 0; change_role() }
	/* An upgrade ends with a new epoch, in which a lookout starts afresh. */
	:: d_step { region == upgrading -> region = well; watched = 0; unread = 2; quiet = LEASE; change_role() }
	:: d_step { cut = !cut; stayed = 0 }
	od
}

proctype standby() {
end:
	do
	:: d_step { region == well && !cut && lease > 0 && phase == open -> backlog = 1; unsecured = 0; cost = 0 }
	:: d_step { backlog -> backlog = 0; inspected = 0 }
	:: d_step { backlog -> backlog = 0; inspected = 0; spoiled = !spoiled }
	:: d_step { found_spoiled = spoiled; inspected = 1 }
	/* The clusters have changed places, and the story starts again. */
	:: d_step { phase == swapped && lease == 0 ->
		phase = open; rejoined = 0; region = well; stayed = !cut; revision = 0; sign = 0; cost = 0; unsecured = 0; missed = 0;
		seen = 0; watched = 0; unread = 2; quiet = LEASE }
	:: d_step { rejoined = 1 }
	od
}

proctype coordinator() {
end:
	do
	/* lease.lookout. It has watched a tick only if etcd has answered both before and after it. */
	:: d_step { quorum ->
		if
		:: seen != revision -> seen = revision; watched = 0; quiet = LEASE
		:: seen == revision && unread == 1 -> MORE(watched, AFTER)
		:: seen == revision && unread > 1 -> watched = 0
		:: else
		fi;
		watched = (sign -> 0 : watched); sign = 0; unread = 0 }
	/* handoff.Automatic */
	:: d_step { phase == open && !sent && quorum && seen == revision && SILENT && MUTE && IN_SERVICE && CHEAP && CAN_OPEN && FOLLOWS ->
		sent = 1; sent_for = seen; overtaken = sign }
	/* revoke, which may arrive arbitrarily late */
	:: d_step { sent && quorum ->
		if
#ifndef WITHOUT_COMPARING_REVISIONS
		:: sent_for != revision
#endif
#ifndef WITHOUT_COMPARING_SIGNS
		:: overtaken
#endif
		:: else ->
			phase = revoked;
			needless = missed < AFTER || stayed || region == upgrading;
			too_costly = cost > MAX_LOSS; stuck = backlog || spoiled; twice = !rejoined
		fi;
		change_role() }
	/* It dies, and another takes its place. */
	:: d_step { watched = 0; unread = 2; quiet = LEASE }
	/* swap, by whichever coordinator is there */
	:: d_step { phase == revoked && quorum && seen == revision && quiet == 0 -> phase = swapped }
	od
}

proctype time() {
end:
	do
	:: atomic { region != well || !quorum || phase != open || renewed ->
		d_step {
			if
			:: lease > 0 && cut -> MORE(unsecured, MAX_LOSS + 1)
			:: else
			fi;
			if
			:: quorum -> MORE(missed, AFTER); MORE(unread, 2)
			:: else -> unread = 2
			fi;
			LESS(lease); LESS(quiet); renewed = 0
		}
		if
		:: quorum = 1
		:: quorum = 0
		fi }
	od
}

#define two_primaries	(phase == swapped && lease > 0)
/* No failure, but the proof that the safeguards still let it happen. */
#define failed_over		(phase == swapped)
#ifndef ONLY
#define ONLY	(two_primaries || needless || too_costly || stuck || twice)
#endif

proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}

init {
	atomic { run primary(); run standby(); run coordinator(); run time(); run promises() }
}
