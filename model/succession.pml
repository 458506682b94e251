/*
 * The three ways to wait for less than a whole lease, for Spin: a leader hands its lease back in its log, a lookout has
 * seen when the lease was last renewed, and the leader's partner has dismissed it. One node has two servers, which take turns
 * to lead. A failover may depose both.
 *
 * A server answers a request that comes now only if it has a lease, and a partner that knows the lease's secret. A renewal stands in
 * for the partner only for requests from before its token, and etcd allows none once a successor is admitted.
 *
 * Steps and time are as in handoff.pml. Each WITHOUT_ switch removes one safeguard, and succession_test.go checks that Spin
 * then finds the failure.
 */
#define LEASE		2
#define LIVES		3
#define RENEWALS	3
#define NONE		0

/* etcd. Lives are numbered from 1. */
byte leader = 1, leased, revision;
bit holder, revoked;
bit dismissed;			/* stored with the leader */

typedef Server {
	byte life;			/* NONE while it is a replica */
	byte lease, token;
	bit allowed;		/* etcd has allowed the token */
	bit ended;			/* this life has handed its lease back */
	byte logged;		/* the life whose hand-back this disk has */
	bit waits;			/* it leads, and has found that another server holds the lease */
	byte wait;
	bit found, heard;	/* the partner still knows the secret of the token, and that of the lease */
	bit silenced;		/* the partner has confirmed its dismissal of the other, and etcd has had no renewal since */
}
Server server[2];
byte lives = 1;

/* One lookout stands for the replica's agent and the standby's coordinator. */
byte seen, quiet = LEASE;	/* a revision, and what is left of a lease from when it was first seen */
bit timed, swapped;
byte failover_wait;
#ifdef WITHOUT_THE_LOG
byte said_in_etcd;
#endif

#define LESS(x)		x = (x > 0 -> x - 1 : 0)
/* A secret means nothing once its lease or token has ended. Clearing it saves states. */
#define FORGET(x)	x.heard = (x.lease > 0 -> x.heard : 0); x.found = (x.token > 0 -> x.found : 0)
#ifdef WITHOUT_COMPARING_REVISIONS
#define LEFT		quiet
#else
#define LEFT		(seen == revision -> quiet : LEASE)
#endif
#if defined(WITHOUT_THE_LOG)
#define HANDED_BACK	(said_in_etcd == leased)
#elif defined(WITHOUT_NAMING_THE_LIFE)
#define HANDED_BACK	(me.logged != NONE)
#else
#define HANDED_BACK	(me.logged == leased)
#endif
#ifdef WITHOUT_ASKING_FOR_READS
#define ANSWERS(s)	(server[s].lease > 0)
#else
#define ANSWERS(s)	(server[s].lease > 0 && server[s].heard)
#endif

#define me		server[s]
#define other	server[1 - s]
inline begin(next) {
	me.life = next; me.lease = 0; me.token = 0; me.allowed = 0; me.ended = 0; me.waits = 0; me.wait = 0;
	me.found = 0; me.heard = 0; me.silenced = 0
}

proctype node(bit s) {
end:
	do
	/* A restart or a promotion, whatever the other server does. A rewind. Replay. */
	:: d_step { lives < LIVES -> lives++; begin(lives) }
	:: d_step { me.life != NONE -> begin(NONE) }
	:: d_step { me.life == NONE -> me.logged = other.logged }

	/* Admission, and the verdict that shows another holder. */
	:: d_step { me.life > leader -> other.found = 0; other.heard = 0; me.silenced = 1 }
#ifdef WITHOUT_THE_PARTNERS_ANSWER
	:: d_step { me.life > leader -> me.silenced = 1 }
#endif
	:: d_step { me.life > leader -> leader = me.life; dismissed = me.silenced; me.silenced = 0 }
	:: d_step { leader == me.life && holder != s && !me.waits -> me.waits = 1; me.wait = (HANDED_BACK || dismissed -> 0 : LEFT) }

	/* The three steps of a renewal. */
	:: d_step { me.life != NONE && !me.allowed -> me.token = LEASE; me.found = 1 }
	:: d_step { me.token > 0 && !me.allowed && leader == me.life && !revoked && revision < RENEWALS && (holder == s || me.waits && me.wait == 0) ->
		me.allowed = 1; holder = s; leased = me.life; revision++;
#ifndef WITHOUT_FAILING_AFTER_A_RENEWAL
		other.silenced = 0		/* its replacement fails, and it begins again */
#endif
		}
	:: d_step { me.allowed ->
#ifndef WITHOUT_ENDING_TOKENS
		me.token = (me.ended -> 0 : me.token);
#endif
		me.lease = (me.token > me.lease -> me.token : me.lease); me.token = 0; me.allowed = 0;
		me.heard = me.found; me.found = 0 }

	/* The hand-back. The server's sessions may run on for any time. */
	:: d_step { me.life != NONE -> me.ended = 1; me.lease = 0; me.heard = 0 }
	:: d_step { me.ended -> me.logged = me.life }
#ifdef WITHOUT_THE_LOG
	/* A replica's stolen key can say anything. */
	:: d_step { said_in_etcd = leased }
#endif
	od
}

proctype watcher() {
end:
	do
	:: d_step { seen != revision -> seen = revision; quiet = LEASE }
	:: d_step { revoked = 1 }
#ifdef WITHOUT_REVOKING_FIRST
	:: d_step { !timed -> timed = 1; failover_wait = LEFT }
#else
	:: d_step { revoked && !timed -> timed = 1; failover_wait = LEFT }
#endif
	:: d_step { revoked && timed && failover_wait == 0 -> swapped = 1 }
	:: d_step {
		LESS(server[0].lease); LESS(server[0].token); LESS(server[0].wait);
		LESS(server[1].lease); LESS(server[1].token); LESS(server[1].wait);
		LESS(quiet); LESS(failover_wait);
		FORGET(server[0]); FORGET(server[1]) }
	od
}

#define two_leaders		(ANSWERS(0) && ANSWERS(1))
#define two_primaries	(swapped && (server[0].lease > 0 || server[1].lease > 0))
#ifndef ONLY
#define ONLY	(two_leaders || two_primaries)
#endif

proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}

init {
	atomic { server[0].life = 1; run node(0); run node(1); run watcher(); run promises() }
}
