/*
 * An etcd that is lost or rolled back, "tidemark rebuild", and the forced failover, for Spin. handoff.pml has the handoff
 * itself, with an etcd that never forgets; here a failover is only its revocation, its wait and its swap.
 *
 * As there, every action is one atomic step and any may follow any other, so pauses and partitions need no code. There are
 * two etcds: the first, and the one that a forced rebuild founds. A server may hear from either.
 *
 * Four things are assumed:
 *   - A snapshot that is restored lacks a sync point which some server has stored, or lacks none at all.
 *   - A rebuild is forced only in a reign that has had a sync point.
 *   - The operator's word is true: the first etcd has no quorum from the start of a forced rebuild to its end.
 *   - Every leader of the primary renews its lease between the second and the third member's joining a founder.
 *
 * The variants:
 *   FORCED     rebuilds without the primary.
 *   OVERTAKEN  does the same, but the quorum returns before the fence, and a failover may end there meanwhile.
 *   PARTED     does the same, after the primary has twice been rebuilt without the standby.
 *   STRANDED   rebuilds without the standby, whose etcd then returns. A failover there may lie half done, or begin later.
 *   FOUNDER    has no rebuild. The second etcd is the first one's founder, with a disk from when it was alone. It only gives leases.
 *   OVERRULED  forces a failover back to the old primary, which never heard that it had been replaced.
 *
 * Each WITHOUT_ switch removes one safeguard. rebuild_test.go checks that Spin then finds the failure.
 */
#ifndef NODES
#define NODES 2
#endif
#ifndef FAILOVERS
#define FAILOVERS 1
#endif
#ifndef POINTS
#define POINTS 2
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#ifndef REBUILDS
#define REBUILDS 1
#endif
#define LEASE 1
#define LAPSE 1		/* the length of a short lapse */
#define SERVERS (2 * NODES)
#define CLUSTER(s) ((s) / NODES)

typedef Role {
	byte since;			/* of its identity; 0 for no record */
	byte epoch;
	byte reign;
	bit primary;
	byte first			/* the lowest number for a new sync point */
};

typedef Etcd {
	Role role;
	bit quorum;
	bit revoked;
	bit flowing;		/* the head is of this reign */
	byte wait;			/* of a failover, for the last lease */
	byte vigil;			/* how much longer it may be without a quorum, before the primary's silence proves nothing */
	byte head
};

Etcd etcd[2];
Etcd snapshot;

Role pin[SERVERS];		/* the newest record that the server has acted on */
byte stored[SERVERS];	/* the newest sync point in its table */
byte leased[SERVERS];	/* the last reign in which it had a lease */
byte lease[SERVERS];
byte memory[4];			/* how long a cluster's agents still count a lapse as short, for each etcd */
bit unbroken[2];		/* etcd has not been restarted since a cluster's last lease ended */
bit joined[SERVERS];	/* the server has seen that others have joined the founder */

/* The operator's command. */
mtype = { idle, fencing, waiting };
mtype command = idle;
Role plan;
bit forced;
byte unfenced, command_wait;	/* unfenced has a bit for each server */

byte failovers, points, losses, rebuilds;
byte highest_number, highest_reign;	/* that was ever published, and that ever had a lease */

hidden byte i, j;

#ifdef ONLY
#define two_primaries 1
#define revived 2
#define number_repeated 3
#define point_undone 4
#define reign_forgotten 5
#define cannot_follow 6
#define PROMISE(name, holds) assert(ONLY != name || (holds))
#else
#define PROMISE(name, holds) assert(holds)
#endif

#if defined(WITHOUT_MEMORY_OF_IDENTITY) || defined(FOUNDER)
#define MEMORY(c, e) memory[c]
#else
#define MEMORY(c, e) memory[2 * (e) + (c)]
#endif
#define LATER(a, b) (a.since > b.since || a.since == b.since && a.epoch > b.epoch)
#define HOLDS_LEASE(c) (lease[(c) * NODES] > 0 || lease[(c) * NODES + NODES - 1] > 0)
#define ACTS_ON(s, e) (pin[s].since == etcd[e].role.since && pin[s].epoch == etcd[e].role.epoch)
#define STANDBY(e, n) ((1 - etcd[e].role.primary) * NODES + (n))
#define PRIMARY(e, n) (etcd[e].role.primary * NODES + (n))
#define LIVE(e) (etcd[e].quorum && etcd[e].role.since > 0)

/* fleet.Led.Contradicts. */
#ifdef WITHOUT_LINEAGE
#define LED_LATER(s, e) false
#else
#define LED_LATER(s, e) (leased[s] > etcd[e].role.reign)
#endif

#ifdef WITHOUT_PINS
#define MAY_ADMIT(s, e) (!ACTS_ON(s, e))
#else
#define MAY_ADMIT(s, e) (LATER(etcd[e].role, pin[s]) && !LED_LATER(s, e))
#endif

/* database.RequireCurrent, and the same check in the commands. */
#ifdef WITHOUT_LEDGER_CHECK
#define LEDGER_WHOLE(e) true
#else
#define LEDGER_WHOLE(e) (stored[STANDBY(e, 0)] <= etcd[e].head && stored[STANDBY(e, NODES - 1)] <= etcd[e].head)
#endif

/* lease.testimony. A node confirms if it follows the same etcd, and knows no later record. Any node may be silent. */
#if defined(WITHOUT_LINEAGE) || defined(WITHOUT_PINS)
#define CONFIRMS(s, e) (!LATER(pin[s], etcd[e].role))
#else
#define CONFIRMS(s, e) (!LATER(pin[s], etcd[e].role) && !LED_LATER(s, e) && pin[s].since == etcd[e].role.since)
#endif
#ifdef WITHOUT_ALL_ANSWERS
#define CONFIRMED(e) (CONFIRMS(STANDBY(e, 0), e) || CONFIRMS(STANDBY(e, NODES - 1), e))
#else
#define CONFIRMED(e) (CONFIRMS(STANDBY(e, 0), e) && CONFIRMS(STANDBY(e, NODES - 1), e))
#endif
/* lease.mayBegin. A reign's first leases need no consent if init began it, or while the vigil lasts. */
#define MAY_BEGIN(e) (etcd[e].role.reign == 1 || etcd[e].vigil > 0)
#define VIGIL (LEASE + LAPSE)
/* lease.judgeLapse. */
#ifdef WITHOUT_RESTORE_CHECK
#define SHORT_LAPSE(s, e) (MEMORY(CLUSTER(s), e) > 0)
#else
#define SHORT_LAPSE(s, e) (MEMORY(CLUSTER(s), e) > 0 && unbroken[CLUSTER(s)])
#endif
#ifdef WITHOUT_CONSENT
#define MAY_RESUME(s, e) true
#else
#define MAY_RESUME(s, e) (leased[s] < etcd[e].role.reign && !etcd[e].flowing && MAY_BEGIN(e) || SHORT_LAPSE(s, e) || CONFIRMED(e))
#endif
/* lease.renewer.hear. */
#if defined(FOUNDER) && !defined(WITHOUT_JOINING)
#define ALONE_AGAIN(s, e) (e == 1 && joined[s])
#else
#define ALONE_AGAIN(s, e) false
#endif

/* handoff.Planner.requireWatched. */
#ifdef WITHOUT_VIGIL
#define WATCHED(e) true
#else
#define WATCHED(e) (etcd[e].vigil > 0)
#endif
#if defined(FOUNDER)
#define MAY_FAIL_OVER(e) (e == 0 && joined[0] && joined[NODES - 1])
#elif defined(PARTED)
#define MAY_FAIL_OVER(e) (e == 1 && command == idle)
#elif defined(OVERTAKEN)
#define MAY_FAIL_OVER(e) (command != waiting)
#else
#define MAY_FAIL_OVER(e) (command == idle)
#endif

/* Until the forced failover, the standby is down or cut off from the primary's etcd. */
#ifdef PARTED
#define REACHES(s, e) (e == 1 || CLUSTER(s) == 0 || rebuilds == 0 || etcd[1].role.reign > 1)
#else
#define REACHES(s, e) true
#endif

inline copy_role(to, from) {
	to.since = from.since; to.epoch = from.epoch; to.reign = from.reign; to.primary = from.primary; to.first = from.first
}

inline copy_etcd(to, from) {
	copy_role(to.role, from.role);
	to.revoked = from.revoked; to.flowing = from.flowing; to.wait = from.wait; to.vigil = from.vigil; to.head = from.head
}

inline grant(s, e, record) {
	PROMISE(two_primaries, !HOLDS_LEASE(1 - CLUSTER(s)));
	PROMISE(revived, record.reign >= highest_reign);
	lease[s] = LEASE;
	unbroken[CLUSTER(s)] = 1;
	etcd[e].vigil = VIGIL;
#ifdef FOUNDER
	joined[s] = joined[s] || e == 0 && snapshot.role.since > 0;
#endif
	MEMORY(CLUSTER(s), e) = LEASE + LAPSE;
	leased[s] = record.reign;
	if
	:: record.reign > highest_reign -> highest_reign = record.reign
	:: else
	fi
}

/* Starts an etcd from the snapshot. Every connection to it is then a new one. */
inline restore(e) {
	copy_etcd(etcd[e], snapshot);
	etcd[e].quorum = 1;
	for (i : 0 .. 1) { unbroken[i] = HOLDS_LEASE(i) };
	losses++
}

/* Reads the servers, apart from those in the mask, and takes the newest record. */
inline survey(unheard) {
	plan.since = 0;
	for (i : 0 .. SERVERS - 1) {
		if
		:: !((unheard) & 1 << i) && LATER(pin[i], plan) -> copy_role(plan, pin[i])
		:: else
		fi
	};
	if
	:: !forced && LATER(etcd[0].role, plan) -> copy_role(plan, etcd[0].role)
	:: else
	fi;
	plan.epoch = plan.epoch + ((unheard) -> 3 : 1);
	plan.since = plan.epoch;
#if defined(OVERRULED) && !defined(WITHOUT_NEW_REIGN)
	plan.reign = plan.epoch;	/* rebuild.beginAnew */
#endif
#ifndef WITHOUT_GAP
	plan.first = 10 * (rebuilds + 1);	/* above all that the time since the newest known point leaves room for */
#endif
#ifndef WITHOUT_FENCE
	unfenced = (1 << SERVERS) - 1 & ~(unheard);
#endif
	rebuilds++;
	command = fencing
}

proctype Server(byte s) {
end:
	do
#define SERVER_STEPS(e) \
	:: d_step { LIVE(e) && REACHES(s, e) && MAY_ADMIT(s, e) -> copy_role(pin[s], etcd[e].role) } \
	:: d_step { LIVE(e) && !etcd[e].revoked && etcd[e].role.primary == CLUSTER(s) && ACTS_ON(s, e) && MAY_RESUME(s, e) && !ALONE_AGAIN(s, e) -> \
		grant(s, e, etcd[e].role) } \
	:: d_step { LIVE(e) && ACTS_ON(s, e) && etcd[e].role.primary != CLUSTER(s) && stored[s] < etcd[e].head -> stored[s] = etcd[e].head }
	SERVER_STEPS(0)
	SERVER_STEPS(1)
#ifdef OVERRULED
	/* rejoin.stepDown. A server can only become the standby of a later reign than the last that it led. */
	:: d_step { LIVE(1) && etcd[1].role.primary != CLUSTER(s) -> PROMISE(cannot_follow, leased[s] < etcd[1].role.reign) }
#endif
	:: d_step { command == fencing && unfenced & 1 << s ->
		if
#if defined(OVERTAKEN) && !defined(WITHOUT_FENCE_COMPARE)
		:: pin[s].reign > plan.reign -> command = idle; unfenced = 0	/* rebuild.requireUnchanged */
#endif
		:: else ->
			PROMISE(reign_forgotten, leased[s] <= plan.reign);
			unfenced = unfenced & ~(1 << s);
			copy_role(pin[s], plan);
			lease[s] = (CLUSTER(s) != plan.primary -> 0 : lease[s])
		fi
	}
	od
}

proctype Records(byte e) {
end:
	do
	/* Every standby node has rolled back to the head, and has applied what a primary with leases sent. */
	:: d_step { LIVE(e) && !etcd[e].revoked && points < POINTS && ACTS_ON(STANDBY(e, 0), e) && ACTS_ON(STANDBY(e, NODES - 1), e) &&
		ACTS_ON(PRIMARY(e, 0), e) && ACTS_ON(PRIMARY(e, NODES - 1), e) &&
		leased[PRIMARY(e, 0)] == etcd[e].role.reign && leased[PRIMARY(e, NODES - 1)] == etcd[e].role.reign && LEDGER_WHOLE(e) ->
		PROMISE(point_undone, stored[STANDBY(e, 0)] <= etcd[e].head);
		etcd[e].head = (etcd[e].head < etcd[e].role.first -> etcd[e].role.first : etcd[e].head + 1);
		PROMISE(number_repeated, etcd[e].head > highest_number);
		highest_number = etcd[e].head;
		etcd[e].flowing = 1;
		points++
	}
	:: d_step { LIVE(e) && !etcd[e].revoked && etcd[e].flowing && failovers < FAILOVERS && MAY_FAIL_OVER(e) && WATCHED(e) &&
		!LATER(pin[STANDBY(e, 0)], etcd[e].role) && !LATER(pin[STANDBY(e, NODES - 1)], etcd[e].role) && LEDGER_WHOLE(e) ->
		etcd[e].revoked = 1; etcd[e].wait = LEASE; etcd[e].vigil = VIGIL; failovers++
	}
#ifdef WITHOUT_DATING
	/* A process that was frozen takes a failover for new when it hears of it. */
	:: d_step { LIVE(e) && etcd[e].revoked -> etcd[e].vigil = VIGIL }
#endif
	:: d_step { LIVE(e) && etcd[e].revoked && etcd[e].wait == 0 && MAY_FAIL_OVER(e) ->
		etcd[e].role.epoch++; etcd[e].role.reign = etcd[e].role.epoch; etcd[e].role.primary = 1 - etcd[e].role.primary;
		etcd[e].revoked = 0; etcd[e].flowing = 0
	}
	od
}

proctype World() {
end:
	do
	:: d_step {
		for (i : 0 .. SERVERS - 1) { lease[i] = (lease[i] > 0 -> lease[i] - 1 : 0) };
		for (i : 0 .. 3) { memory[i] = (memory[i] > 0 -> memory[i] - 1 : 0) };
		for (i : 0 .. 1) { etcd[i].wait = (etcd[i].wait > 0 -> etcd[i].wait - 1 : 0) };
		for (i : 0 .. 1) { etcd[i].vigil = (etcd[i].vigil == 0 -> 0 : (etcd[i].quorum -> VIGIL : etcd[i].vigil - 1)) };
		command_wait = (command_wait > 0 -> command_wait - 1 : 0)
	}
#if defined(STRANDED)
	/* The standby's region and the witness go before the new primary has had a lease. They may return, cut off from the old one. */
	:: d_step { etcd[0].quorum && highest_reign == 1 && losses < LOSSES -> etcd[0].quorum = 0; losses++ }
	:: d_step { !etcd[0].quorum && command == idle -> etcd[0].quorum = 1 }
	:: d_step { command == idle && rebuilds < REBUILDS && !etcd[0].quorum -> forced = 1; survey(((1 << NODES) - 1) << NODES) }
#elif defined(FOUNDER)
	:: d_step { snapshot.role.since == 0 && LIVE(0) -> copy_etcd(snapshot, etcd[0]) }
	:: d_step { snapshot.role.since > 0 && losses < LOSSES && joined[0] && joined[NODES - 1] -> restore(1) }
#elif defined(PARTED)
	:: d_step { command == idle && rebuilds < 2 && etcd[0].flowing -> survey(((1 << NODES) - 1) << NODES) }
	:: d_step { command == idle && rebuilds == 2 -> etcd[0].quorum = 0; forced = 1; survey((1 << NODES) - 1) }
	:: d_step { !etcd[0].quorum && command == idle -> etcd[0].quorum = 1 }
#elif defined(OVERTAKEN)
	:: d_step { etcd[0].flowing && rebuilds < REBUILDS && failovers == 0 -> forced = 1; survey((1 << NODES) - 1) }
#elif defined(OVERRULED)
	/* The new primary's region and the witness go after it has taken writes. They may return, cut off from the old one. */
	:: d_step { highest_reign == 2 && pin[0].reign == 1 && pin[NODES - 1].reign == 1 && losses < LOSSES -> etcd[0].quorum = 0; losses++ }
	:: d_step { !etcd[0].quorum && command == idle -> etcd[0].quorum = 1 }
	:: d_step { command == idle && rebuilds < REBUILDS && !etcd[0].quorum && pin[0].reign == 1 && pin[NODES - 1].reign == 1 ->
		forced = 1; survey(((1 << NODES) - 1) << NODES)
	}
#elif !defined(FORCED)
	:: d_step { snapshot.role.since == 0 && LIVE(0) && losses < LOSSES -> copy_etcd(snapshot, etcd[0]) }
	:: d_step { snapshot.role.since > 0 && losses < LOSSES && command == idle &&
		(snapshot.head == highest_number || stored[(1 - snapshot.role.primary) * NODES] > snapshot.head) ->
		restore(0)
	}
	:: d_step { losses < LOSSES && command == idle ->
		etcd[0].role.since = 0; etcd[0].role.epoch = 0; etcd[0].head = 0; etcd[0].revoked = 0; etcd[0].flowing = 0; losses++
	}
	:: d_step { command == idle && rebuilds < REBUILDS && losses > 0 -> survey(0) }
#ifdef WITHOUT_EVERY_NODE
	:: d_step { command == idle && rebuilds < REBUILDS && losses > 0 -> survey(1 << SERVERS - 1) }
#endif
#else
	/* The witness goes, and may return. The first cluster is the primary, and may be down, paused or only cut off. */
	:: d_step { etcd[0].quorum && etcd[0].flowing && losses < LOSSES && failovers == 0 -> etcd[0].quorum = 0; losses++ }
#ifndef WITHOUT_TRUE_WORD
	:: d_step { !etcd[0].quorum && command == idle -> etcd[0].quorum = 1 }
	:: d_step { command == idle && rebuilds < REBUILDS && !etcd[0].quorum -> forced = 1; survey((1 << NODES) - 1) }
#else
	:: d_step { command == idle && rebuilds < REBUILDS && etcd[0].flowing -> forced = 1; survey((1 << NODES) - 1) }
#endif
#endif
	:: d_step { command == fencing && unfenced == 0 ->
		command = waiting;
#ifdef OVERTAKEN
		etcd[0].quorum = 0;	/* the records will be written over those of the first etcd */
#endif
#ifndef WITHOUT_LAPSE_WAIT
		command_wait = (forced -> LEASE + LAPSE : 0)
#endif
	}
	:: d_step { command == waiting && command_wait == 0 ->
		j = forced;
		copy_role(etcd[j].role, plan);
		etcd[j].quorum = 1; etcd[j].revoked = 0; etcd[j].wait = 0; etcd[j].vigil = VIGIL;
		for (i : forced * NODES .. SERVERS - 1) {
			etcd[j].head = (stored[i] > etcd[j].head -> stored[i] : etcd[j].head)
		};
		etcd[j].flowing = stored[STANDBY(j, 0)] > 0 && plan.reign == 1;
#if defined(STRANDED) || defined(PARTED)
		/* rebuild.Unfence, on the operator's word that the standby is down. */
		if
		:: plan.primary == 0 && pin[0].since == plan.since -> grant(0, j, plan)
		:: else
		fi;
#endif
		command = idle
	}
	od
}

init {
	atomic {
		etcd[0].quorum = 1; etcd[0].vigil = VIGIL;
		etcd[0].role.since = 1; etcd[0].role.epoch = 1; etcd[0].role.reign = 1;
		byte s;
		for (s : 0 .. SERVERS - 1) { copy_role(pin[s], etcd[0].role); run Server(s) };
		run Records(0);
#ifndef FOUNDER
		run Records(1);
#endif
		run World()
	}
}
