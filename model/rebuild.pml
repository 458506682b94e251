/*
 * An etcd that is lost or rolled back, "tidemark rebuild", and the forced failover, for Spin. handoff.pml has the handoff
 * itself, with an etcd that never forgets; here a failover is only its revocation, its wait and its swap.
 *
 * As there, every action is one atomic step and any may follow any other, so pauses and partitions need no code. There are
 * two etcds: the first, and the one that a forced rebuild founds. A server may hear from either.
 *
 * Five things are assumed, and docs/limits.md says what happens without them:
 *   - A snapshot that is restored lacks a sync point which some server has stored, or lacks none at all.
 *   - Restoring etcd takes longer than a short lapse of a deposed primary's leases.
 *   - The standby's agents answer the primary all together, or not at all.
 *   - A rebuild is forced only in a reign that has had a sync point.
 *   - The operator's word is true: the first etcd has no quorum from the start of a forced rebuild to its end.
 *
 * FORCED rebuilds without the primary. STRANDED rebuilds without the standby, while a failover lies half done in the first etcd.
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
	byte head
};

Etcd etcd[2];
Etcd snapshot;

Role pin[SERVERS];		/* the newest record that the server has acted on */
byte stored[SERVERS];	/* the newest sync point in its table */
byte leased[SERVERS];	/* the last reign in which it had a lease */
byte lease[SERVERS];
byte memory[4];			/* how long a cluster's agents still count a lapse as short, for each etcd */
byte followed;			/* how long a handoff still stands in for a lease, in the processes that saw it begin */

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
#define PROMISE(name, holds) assert(ONLY != name || (holds))
#else
#define PROMISE(name, holds) assert(holds)
#endif

#ifdef WITHOUT_MEMORY_OF_IDENTITY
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

#ifdef WITHOUT_PINS
#define MAY_ADMIT(s, e) (!ACTS_ON(s, e))
#else
#define MAY_ADMIT(s, e) LATER(etcd[e].role, pin[s])
#endif

/* database.RequireCurrent, and the same check in the commands. */
#ifdef WITHOUT_LEDGER_CHECK
#define LEDGER_WHOLE(e) true
#else
#define LEDGER_WHOLE(e) (stored[STANDBY(e, 0)] <= etcd[e].head && stored[STANDBY(e, NODES - 1)] <= etcd[e].head)
#endif

/* lease.judgeLapse. The standby confirms, or is silent during a short lapse. */
#ifdef WITHOUT_ALL_ANSWERS
#define CONFIRMED(e) (!LATER(pin[STANDBY(e, 0)], etcd[e].role) || !LATER(pin[STANDBY(e, NODES - 1)], etcd[e].role))
#else
#define CONFIRMED(e) (!LATER(pin[STANDBY(e, 0)], etcd[e].role) && !LATER(pin[STANDBY(e, NODES - 1)], etcd[e].role))
#endif
/* lease.mayBegin. A reign's first leases need no consent if init began it, or a handoff that was followed without a long gap. */
#ifdef WITHOUT_FOLLOWING
#define MAY_BEGIN(e) true
#else
#define MAY_BEGIN(e) (etcd[e].role.reign == 1 || followed > 0)
#endif
#define HANDING_OVER(e) (LIVE(e) && (etcd[e].revoked || !etcd[e].flowing && etcd[e].role.reign > 1 && etcd[e].role.reign == etcd[e].role.epoch))
#ifdef WITHOUT_CONSENT
#define MAY_RESUME(s, e) true
#else
#define MAY_RESUME(s, e) (leased[s] < etcd[e].role.reign && !etcd[e].flowing && MAY_BEGIN(e) || MEMORY(CLUSTER(s), e) > 0 || CONFIRMED(e))
#endif

inline copy_role(to, from) {
	to.since = from.since; to.epoch = from.epoch; to.reign = from.reign; to.primary = from.primary; to.first = from.first
}

inline copy_etcd(to, from) {
	copy_role(to.role, from.role);
	to.revoked = from.revoked; to.flowing = from.flowing; to.wait = from.wait; to.head = from.head
}

inline grant(s, e, record) {
	PROMISE(two_primaries, !HOLDS_LEASE(1 - CLUSTER(s)));
	PROMISE(revived, record.reign >= highest_reign);
	lease[s] = LEASE;
	MEMORY(CLUSTER(s), e) = LEASE + LAPSE;
	leased[s] = record.reign;
	if
	:: record.reign > highest_reign -> highest_reign = record.reign
	:: else
	fi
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
	:: d_step { LIVE(e) && MAY_ADMIT(s, e) -> copy_role(pin[s], etcd[e].role) } \
	:: d_step { LIVE(e) && !etcd[e].revoked && etcd[e].role.primary == CLUSTER(s) && ACTS_ON(s, e) && MAY_RESUME(s, e) -> \
		grant(s, e, etcd[e].role) } \
	:: d_step { LIVE(e) && ACTS_ON(s, e) && etcd[e].role.primary != CLUSTER(s) && stored[s] < etcd[e].head -> stored[s] = etcd[e].head }
	SERVER_STEPS(0)
	SERVER_STEPS(1)
	:: d_step { command == fencing && unfenced & 1 << s ->
		unfenced = unfenced & ~(1 << s);
		copy_role(pin[s], plan);
		if
		:: CLUSTER(s) != plan.primary -> lease[s] = 0
		:: else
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
	:: d_step { LIVE(e) && !etcd[e].revoked && etcd[e].flowing && failovers < FAILOVERS && command == idle && CONFIRMED(e) && LEDGER_WHOLE(e) ->
		etcd[e].revoked = 1; etcd[e].wait = LEASE; followed = LAPSE; failovers++
	}
	:: d_step { LIVE(e) && etcd[e].revoked && etcd[e].wait == 0 && command == idle ->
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
		followed = (followed > 0 && !HANDING_OVER(0) && !HANDING_OVER(1) -> followed - 1 : followed);
		command_wait = (command_wait > 0 -> command_wait - 1 : 0)
	}
#if defined(STRANDED)
	/* The standby's region and the witness go before the new primary has had a lease. They may return, cut off from the old one. */
	:: d_step { HANDING_OVER(0) && highest_reign == 1 && losses < LOSSES -> etcd[0].quorum = 0; losses++ }
	:: d_step { !etcd[0].quorum && command == idle -> etcd[0].quorum = 1 }
	:: d_step { command == idle && rebuilds < REBUILDS && !etcd[0].quorum -> forced = 1; survey(((1 << NODES) - 1) << NODES) }
#elif !defined(FORCED)
	:: d_step { snapshot.role.since == 0 && LIVE(0) && losses < LOSSES -> copy_etcd(snapshot, etcd[0]) }
	:: d_step { snapshot.role.since > 0 && losses < LOSSES && command == idle &&
		(snapshot.role.reign == etcd[0].role.reign || memory[snapshot.role.primary] == 0) &&
		(snapshot.head == highest_number || stored[(1 - snapshot.role.primary) * NODES] > snapshot.head) ->
		copy_etcd(etcd[0], snapshot); losses++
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
#ifndef WITHOUT_LAPSE_WAIT
		command_wait = (forced -> LEASE + LAPSE : 0)
#endif
	}
	:: d_step { command == waiting && command_wait == 0 ->
		j = forced;
		copy_role(etcd[j].role, plan);
		etcd[j].quorum = 1; etcd[j].revoked = 0; etcd[j].wait = 0;
		for (i : forced * NODES .. SERVERS - 1) {
			etcd[j].head = (stored[i] > etcd[j].head -> stored[i] : etcd[j].head)
		};
		etcd[j].flowing = stored[STANDBY(j, 0)] > 0 && plan.reign == 1;
		command = idle
	}
	od
}

init {
	atomic {
		etcd[0].quorum = 1;
		etcd[0].role.since = 1; etcd[0].role.epoch = 1; etcd[0].role.reign = 1;
		byte s;
		for (s : 0 .. SERVERS - 1) { copy_role(pin[s], etcd[0].role); run Server(s) };
		run Records(0);
		run Records(1);
		run World()
	}
}
