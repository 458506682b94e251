/*
 * Leases, publication and handoff, for Spin. The moves have the names that they have in internal/role/handoff.
 *
 * Every action is one atomic step, and any may follow any other. So a pause, a partition or a slow message is simply a
 * step that is not taken for a while, and needs no code. What does need code is a crash, and each gap between reading
 * something and acting on it.
 *
 * Time is what is left of each lease, token and wait. One tick takes a unit from all of them.
 *
 * Each WITHOUT_ switch removes one safeguard. model_test.go checks that Spin then finds the failure.
 */
#ifndef NODES
#define NODES 2
#endif
#ifndef EPOCHS
#define EPOCHS 3	/* two handoffs */
#endif
#ifndef COMMITS
#define COMMITS 2
#endif
#ifndef LEASE
#define LEASE 1
#endif

mtype = { unbegun, announced, sealing, catching_up, closed, idle, checked, durable };

/* etcd. "step" stands for the role's phase too, since they change together. */
byte epoch = 1, reign = 1, head, base, secured;
bit primary, failover, consent, diverged, published;
mtype step = unbegun;
byte seal[NODES];		/* a node's clock when it sealed, plus one; 0 for none */
#ifdef THIEF
byte drained[NODES];	/* the same, as the node's server says it. A stolen key can write only "seal". */
#endif

typedef Server {
	bit leads;			/* its side is "primary" */
	byte reign_;
	byte epoch_;		/* of its lease */
	byte sealed;		/* the last epoch that it sealed */
	byte lease;
	byte token;			/* what a lease from its token would have left */
	byte allowed;		/* the epoch for which etcd allowed that token, or 0 */
	mtype commit = idle;
	bit late;			/* the commit became durable after its reign had ended */
	byte stamp;			/* of the commit in flight */
	byte acked;			/* the newest timestamp that a client was told of */
	byte applied;		/* as a standby */
	byte received;		/* in its spool */
	byte synced;		/* of that, what a loss of power would leave */
	byte mirrored;		/* in the spool of its replica */
}
Server server[2 * NODES];

byte clock;				/* one clock stands for all: marks make a cut by timestamp exact */
byte proposal;			/* the marker that a coordinator has sent, plus one; 0 for none */
bit deposed;			/* the role record has changed since */
byte claim;				/* the watermark that a coordinator has sent; 0 for none */
bit claim_deposed;		/* the role record has changed since */
byte goal;				/* the watermark as the driver last read it, plus one; 0 if it has not */
byte wait;				/* what is left of the driver's wait */
byte reopen_wait;		/* what is left of the wait for the leases of an aborted epoch */
bit stale_write;		/* acknowledged, though not durable before the other side took over */
bit lost_write;			/* acknowledged, and beyond a switchover's point */
bit lost_secured;		/* secured, and beyond a failover's point without consent */
#ifdef REMOVAL
/* A forced failover, of which this etcd never hears, and "tidemark remove" at the primary's site. */
bit forcing, forced, freed;
byte force_wait;		/* what is left of the forced failover's wait */
byte proof;				/* what is left of the time in which the removal may act on its proof */
#define LAPSED	forcing
#else
#define LAPSED	false
#endif
bit point_undone;		/* published, and missing from a node that opens */

#define MIN(a, b)	((a) < (b) -> (a) : (b))
#define MAX(a, b)	((a) > (b) -> (a) : (b))
#define CLUSTER(s)	((s) / NODES)
#define OF(c, n)	server[(c) * NODES + (n)]
#define WRITABLE(x)	(x.leads && x.lease > 0 && x.sealed < x.epoch_)
#define FOLLOWS(x)	(!x.leads && x.reign_ == reign)
#if NODES == 1
#define ALL(P)		(P(0))
#define LEAST(F)	(F(0))
#else
#define ALL(P)		(P(0) && P(1))
#define LEAST(F)	MIN(F(0), F(1))
#endif
#define HEIR(n)			OF(1 - primary, n)
#define APPLIED(n)		HEIR(n).applied
#define CAN_REACH(n)	(MAX(head, HEIR(n).received) >= secured)
#if defined(WITHOUT_SYNC)
#define HELD(n)			MIN(HEIR(n).received, HEIR(n).mirrored)
#elif defined(WITHOUT_SECOND_SERVER)
#define HELD(n)			HEIR(n).synced
#else
#define HELD(n)			MIN(HEIR(n).synced, HEIR(n).mirrored)
#endif
#ifdef WITHOUT_FIRST_FENCE
#define REVOKED			(step == closed)
#else
#define REVOKED			(step == catching_up || step == closed)
#endif
#ifdef WITHOUT_SECOND_FENCE
#define PUBLISHES		true
#else
#define PUBLISHES		(step != closed)
#endif
#define IS_FOLLOWING(n)	FOLLOWS(OF(1 - primary, n))
#if defined(THIEF) && !defined(WITHOUT_THE_SERVERS_WORD)
#define CAUGHT_UP(n)	(seal[n] > 0 && drained[n] > 0 && head + 1 >= MAX(seal[n], drained[n]))
#else
#define CAUGHT_UP(n)	(seal[n] > 0 && head + 1 >= seal[n])
#endif
#define SEALED(n)		(seal[n] > 0)
#define LEFT_OLD(n)		(OF(primary, n).sealed + 1 >= epoch)
#ifdef WITHOUT_ENDING_THE_OLD_EPOCH
#define MAY_OPEN		true
#else
#define MAY_OPEN		(epoch == reign || reopen_wait == 0 || ALL(LEFT_OLD))
#endif
#define EAST_FENCED(n)	!WRITABLE(OF(0, n))
#define WEST_FENCED(n)	!WRITABLE(OF(1, n))

hidden byte i;

inline change_role() {
	deposed = proposal > 0; claim_deposed = claim > 0
}

inline next_epoch() {
	epoch++; step = unbegun; failover = 0; consent = 0; goal = 0; change_role();
	for (i : 0 .. NODES - 1) { seal[i] = 0 };
#ifdef THIEF
	for (i : 0 .. NODES - 1) { drained[i] = 0 };
#endif
	i = 0
}

/* A server, its clients, its agent, and whoever else renews its lease. */
#define me server[s]
proctype node(byte s) {
end:
	do
	/* The three steps of a renewal. The last may come arbitrarily late. */
	:: d_step { me.leads && me.token == 0 && me.allowed == 0 && me.reign_ == reign -> me.token = LEASE }
	:: d_step { me.token > 0 && me.allowed == 0 && CLUSTER(s) == primary && me.reign_ == reign && !REVOKED && !LAPSED && MAY_OPEN -> me.allowed = epoch }
	:: d_step { me.allowed > 0 ->
#ifdef WITHOUT_TOKEN
		me.token = LEASE;
#endif
		if
		:: me.allowed >= me.epoch_ && me.allowed >= me.sealed -> me.epoch_ = me.allowed; me.lease = (me.token > me.lease -> me.token : me.lease)
		:: else
		fi;
		me.token = 0; me.allowed = 0 }

	/* lease.awaitOldEpoch. With one node it would only add states. */
	:: d_step { NODES > 1 && CLUSTER(s) == primary && me.reign_ == reign && epoch > reign && me.sealed + 1 < epoch -> me.sealed = epoch - 1; me.token = 0; me.allowed = 0 }

	/* A commit: the fence, the flush, and the fence again. */
	:: d_step { me.commit == idle && WRITABLE(me) && clock < COMMITS -> me.commit = checked }
	:: d_step { me.commit == checked && clock < COMMITS -> clock++; me.stamp = clock; me.late = me.reign_ != reign; me.commit = durable }
	:: d_step { me.commit == durable ->
		if
#ifndef WITHOUT_SECOND_CHECK
		:: me.lease == 0	/* the connection is closed */
#endif
		:: else -> stale_write = me.late; me.acked = me.stamp
		fi;
		me.commit = idle; me.stamp = 0; me.late = 0 }

	/* A crash loses the lease, the token and the commit in flight. */
	:: d_step { me.leads -> me.lease = 0; me.token = 0; me.allowed = 0; me.commit = idle; me.stamp = 0; me.late = 0 }

	/* reign.Acknowledge */
	:: d_step { step == sealing && CLUSTER(s) == primary && me.reign_ == reign && me.sealed < epoch -> me.sealed = epoch; me.token = 0; me.allowed = 0 }
	:: d_step { CLUSTER(s) == primary && me.sealed == epoch && me.commit == idle && seal[s % NODES] == 0 -> seal[s % NODES] = clock + 1 }
#ifdef THIEF
	:: d_step { CLUSTER(s) == primary && me.sealed == epoch && me.commit == idle && drained[s % NODES] == 0 -> drained[s % NODES] = clock + 1 }
	/* A stolen key reports a seal at any time, and with the lowest clock. */
	:: d_step { CLUSTER(s) == primary && seal[s % NODES] != 1 -> seal[s % NODES] = 1 }
#endif

	/*
	 * The receiver fills the spool, syncs it, and relays it to a replica. SPOOL takes these one by one, and adds the ways
	 * to lose frames. Without it they are one step, which keeps the larger sizes within reach.
	 */
#ifdef SPOOL
	:: d_step { FOLLOWS(me) && step != closed -> me.received = clock }
	:: d_step { FOLLOWS(me) -> me.synced = me.received }
	:: d_step { FOLLOWS(me) -> me.mirrored = MAX(me.mirrored, me.received) }
	/* A loss of power. */
	:: d_step { FOLLOWS(me) -> me.received = me.synced }
	/* A leader move: the replica's spool takes over, and the old leader returns with its own. */
	:: d_step { FOLLOWS(me) -> me.received = me.mirrored; me.mirrored = me.synced; me.synced = me.received }
#ifdef WITHOUT_KEPT_SPOOL
	:: d_step { FOLLOWS(me) -> me.received = 0; me.synced = 0 }
#endif
#else
	:: d_step { FOLLOWS(me) && step != closed -> me.received = clock; me.synced = clock; me.mirrored = clock }
#endif

	/* A session applies from the spool, and reign.Settle undoes what lies beyond a closed ledger. */
	:: d_step { FOLLOWS(me) && PUBLISHES && me.received > me.applied -> me.applied = me.received }
	:: d_step { FOLLOWS(me) && step == closed && me.applied > head -> me.applied = head }

	/* reign.Open */
	:: d_step { CLUSTER(s) == primary && me.reign_ < reign ->
		point_undone = me.applied < base;
		me.leads = 1; me.reign_ = reign; me.applied = 0; me.received = 0; me.synced = 0; me.mirrored = 0 }

	/* rejoin.Follow */
	:: d_step { CLUSTER(s) != primary && me.leads && me.commit == idle ->
		lost_write = !diverged && me.acked > base;
		me.leads = 0; me.reign_ = reign; me.applied = base;
		me.lease = 0; me.token = 0; me.allowed = 0; me.acked = 0; me.sealed = 0; me.epoch_ = 0 }
	od
}

proctype coordinator() {
end:
	do
	:: d_step { proposal == 0 && PUBLISHES && ALL(IS_FOLLOWING) && LEAST(APPLIED) > head -> proposal = LEAST(APPLIED) + 1 }
	:: d_step { proposal > 0 ->
		if
#ifndef WITHOUT_ROLE_COMPARE
		:: deposed
#endif
		:: else -> head = proposal - 1; published = 1
		fi;
		proposal = 0; deposed = 0 }

	/* The secured watermark. Operators are told only what etcd holds. */
	:: d_step { claim == 0 && step != catching_up && step != closed && ALL(IS_FOLLOWING) && LEAST(HELD) > MAX(secured, head) -> claim = LEAST(HELD) }
	:: d_step { claim > 0 ->
		if
#ifndef WITHOUT_FROZEN_WATERMARK
		:: claim_deposed
#endif
		:: else -> secured = claim
		fi;
		claim = 0; claim_deposed = 0 }
	od
}

/* Any number of commands and coordinators. Each move is one compare-and-swap, so they act as one. */
proctype driver() {
end:
	do
	/* announce */
	:: d_step { step == unbegun && epoch < EPOCHS -> step = announced; change_role() }
	/* seal */
	:: d_step { step == announced -> step = sealing }
	/* close */
#ifdef WITHOUT_CATCHING_UP
	:: d_step { step == sealing && ALL(SEALED) -> step = closed; change_role() }
#else
	:: d_step { step == sealing && ALL(CAUGHT_UP) && (published || ALL(IS_FOLLOWING)) -> step = closed; change_role() }
#endif
	/* abort */
	:: d_step { step == announced || step == sealing -> next_epoch(); reopen_wait = (NODES > 1 -> LEASE : 0) }
	/* revoke: the first fence */
	:: d_step { step != catching_up && step != closed && epoch < EPOCHS && (published || ALL(IS_FOLLOWING)) ->
		step = catching_up; failover = 1; change_role();
#ifndef WITHOUT_LEASE_WAIT
		wait = LEASE
#endif
	}
	/* The driver reads the watermark, and takes no reading from before the first fence. */
#ifdef WITHOUT_FRESH_WATERMARK
	:: d_step { goal == 0 -> goal = secured + 1 }
#else
	:: d_step { goal == 0 && step == catching_up -> goal = secured + 1 }
#endif
	/* accept, and close at once */
	:: d_step { step == catching_up && secured > head -> consent = 1; step = closed; goal = 0; change_role() }
	/* close: the second fence. The code may wait for more than this, but never for less. */
#ifdef WITHOUT_REACHING_THE_WATERMARK
	:: d_step { step == catching_up -> step = closed; change_role() }
#else
	:: d_step { step == catching_up && goal > 0 && head + 1 >= goal -> step = closed; goal = 0; change_role() }
#endif
	/* The driver dies, and its successor starts the wait again. */
	:: d_step { wait > 0 -> wait = LEASE }
	/* swap */
	:: d_step { step == closed && wait == 0 ->
		lost_secured = failover && !consent && secured > head;
		secured = 0; base = head; diverged = failover; published = 0; primary = 1 - primary;
		next_epoch(); reign = epoch }
	od
}

#ifdef REMOVAL
#define DOWN(n)		(OF(primary, n).lease == 0 && OF(primary, n).token == 0)
proctype remover() {
end:
	do
	/* The operator's word is true: the primary's region is down. It gets no lease afterwards, as rebuild.pml shows. */
	:: d_step { !forcing && !freed && ALL(DOWN) -> forcing = 1; force_wait = LEASE }
	:: d_step { forcing && force_wait == 0 && !freed -> forced = 1 }
	/* enrol.proveReign: a live lease, or a standby that knows of no later record */
	:: d_step { OF(primary, 0).lease > 0 || !forcing -> proof = LEASE }
#ifdef WITHOUT_PROOF_OF_REIGN
	:: d_step { freed = 1 }
#else
	:: d_step { proof > 0 -> freed = 1 }
#endif
	od
}
#define freed_deposed	(forced && freed)
#else
#define freed_deposed	false
#endif

proctype time() {
end:
	do
	:: d_step {
		for (i : 0 .. 2 * NODES - 1) {
			server[i].lease = (server[i].lease > 0 -> server[i].lease - 1 : 0);
			server[i].token = (server[i].token > 0 -> server[i].token - 1 : 0)
		}
#ifdef REMOVAL
		force_wait = (force_wait > 0 -> force_wait - 1 : 0);
		proof = (proof > 0 -> proof - 1 : 0);
#endif
		reopen_wait = (reopen_wait > 0 -> reopen_wait - 1 : 0);
		wait = (wait > 0 -> wait - 1 : 0) }
	od
}

#define two_primaries	(!ALL(EAST_FENCED) && !ALL(WEST_FENCED))
#define LAST			OF(primary, NODES - 1)
#define two_epochs		(WRITABLE(OF(primary, 0)) && WRITABLE(LAST) && OF(primary, 0).epoch_ != LAST.epoch_)
#define out_of_reach	(secured > head && !ALL(CAN_REACH))

/* ONLY names the one failure to look for. */
#ifndef ONLY
#define ONLY	(two_primaries || two_epochs || freed_deposed || stale_write || lost_write || point_undone || lost_secured || out_of_reach)
#endif

proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}

init {
	atomic {
		byte s;
		for (s : 0 .. 2 * NODES - 1) { server[s].leads = CLUSTER(s) == 0; server[s].reign_ = 1; run node(s) }
#ifdef REMOVAL
		run remover();
#endif
		run coordinator(); run driver(); run time(); run promises()
	}
}
