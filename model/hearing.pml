/*
 * A second machine hears of every commit, for Spin. The steps are those of extension/src/node/hearing.c and commit/reply.c, and
 * of internal/lease/listen.go and heard.go. handoff.pml has the failover in detail; here it is a revocation and a wait.
 *
 * One server has a lease, and commits one write at a time. It may be frozen with its clock, for any length of time. It may crash once, and return
 * with any earlier disk and nothing in its memory. Two renewers overtake each other, and either may choose either of two partners.
 * Any partner may be silent at any moment. Its clock runs on, and it keeps its note.
 *
 * With RESTORE, etcd may lose its record, and then all partners answer.
 * With THIEF, another node's machine is stolen. Each WITHOUT_ switch removes one safeguard, and hearing_test.go checks that Spin
 * then finds the failure.
 */
#define LEASE 1
#define COMMITS 2
#define TOKENS 2
#define NOBODY 2

mtype = { idle, writing, flushed, listened, allowed };

/* The server. A position in its log is a number of commits. */
byte log, through, acked;
byte lease = LEASE, tokens, redeemed;
byte partner = 0, partners_lease = LEASE;	/* what is left of the lease by the partner's clock */
mtype commit = idle;
byte wanted;			/* the first token that may release the reply */
bit asked, answered, after_failover, frozen, crashed;

/* The renewers' tokens. */
mtype step[2] = idle;
byte serial[2], chosen[2], left[2], partners_left[2], position[2], names[2];

/* etcd's record, and the partners' notes. A set of partners has a bit for each. */
byte recorded_serial, recorded, named = 1;
byte note[2];
bit revoked, promoted, restored;
byte wait;

bit two_primaries, lost_commit, sound_disk_refused;

#define BIT(p)		((p) == NOBODY -> 0 : 1 << (p))
#define PENDING(r)	(step[r] != idle && serial[r] > redeemed -> BIT(chosen[r]) : 0)
#define AWAKE		(!frozen && !crashed)
#define TICK(x)		x = (x > 0 -> x - 1 : 0)
#define MAX(a, b)	((a) > (b) -> (a) : (b))

#ifdef WITHOUT_LISTENER
#define HEARD	true
#else
#define HEARD	(answered || redeemed >= wanted)
#endif
#ifdef WITHOUT_PARTNERS_CLOCK
#define IN_TIME	true
#else
#define IN_TIME	(partners_lease > 0)
#endif
#ifdef WITHOUT_FLUSH_FIRST
#define SHOWN	(commit == writing -> log + 1 : through)
#else
#define SHOWN	through
#endif

proctype server() {
end:
	do
	:: d_step { AWAKE && commit == idle && lease > 0 && log < COMMITS -> commit = writing }
	:: d_step { AWAKE && commit == writing ->
		log++; through = log; wanted = tokens + 1; after_failover = promoted; commit = flushed }
	:: d_step { AWAKE && commit == flushed && lease > 0 && HEARD ->
		acked = log; two_primaries = two_primaries || after_failover;
		commit = idle; asked = 0; answered = 0; wanted = 0 }
	:: d_step { !crashed -> frozen = !frozen }
	od
}

proctype listener() {
end:
	do
	:: d_step { AWAKE && partner != NOBODY -> note[partner] = SHOWN; asked = commit == flushed }
	:: d_step { AWAKE && partner != NOBODY && asked && IN_TIME -> answered = 1 }
#if defined(THIEF) && defined(WITHOUT_SECRET)
	:: d_step { AWAKE && commit == flushed -> answered = 1 }
#endif
	od
}

inline listen(p) {
	tokens++; serial[r] = tokens; chosen[r] = p; left[r] = LEASE; partners_left[r] = LEASE; position[r] = through; step[r] = listened;
#ifdef WITHOUT_NAMES_OF_TOKENS
	names[r] = BIT(partner) | BIT(p)
#else
	names[r] = BIT(partner) | PENDING(0) | PENDING(1)
#endif
}

inline forget() {
	step[r] = idle; serial[r] = 0; chosen[r] = 0; left[r] = 0; partners_left[r] = 0; position[r] = 0; names[r] = 0
}

proctype renewer(byte r) {
end:
	do
	:: d_step { AWAKE && step[r] == idle && tokens < TOKENS -> listen(0) }
	:: d_step { AWAKE && step[r] == idle && tokens < TOKENS -> listen(1) }
	:: d_step { AWAKE && step[r] == idle && tokens < TOKENS -> listen(NOBODY) }
	:: d_step { step[r] == listened && !revoked ->
		if
#ifndef WITHOUT_ORDER_OF_RECORDS
		:: serial[r] < recorded_serial -> skip
#endif
		:: else ->
			recorded_serial = serial[r]; named = names[r];
#ifndef WITHOUT_POSITION_IN_ETCD
			recorded = position[r]
#endif
		fi;
		step[r] = allowed }
	:: d_step { AWAKE && step[r] == allowed ->
		lease = MAX(lease, left[r]);
		if
		:: serial[r] > redeemed -> redeemed = serial[r]; asked = asked && partner == chosen[r]; partner = chosen[r]; partners_lease = partners_left[r]
		:: else -> skip
		fi;
		forget() }
	od
}

proctype time() {
end:
	do
	:: d_step { !crashed ->
		TICK(partners_lease); TICK(partners_left[0]); TICK(partners_left[1]); TICK(wait);
		if
		:: !frozen -> TICK(lease); TICK(left[0]); TICK(left[1])
		:: else -> skip
		fi }
	:: d_step { !revoked && !crashed -> revoked = 1; wait = LEASE }
	:: d_step { revoked && wait == 0 -> promoted = 1 }
	od
}

/* The server starts with a disk on which its last life ended at "ended", and the partners in the set "answering" are asked. */
inline judge(ended, answering) {
#ifdef WITHOUT_END_OF_LIFE
	reach = ended + 1;	/* the new life has logged something too */
#else
	reach = ended;
#endif
	refused = reach < recorded;
#ifdef WITHOUT_ASKING_ALL
	refused = refused || (named & answering & 1) && reach < note[0] || (named & answering & 2) && reach < note[1];
#else
	refused = refused || (answering & 1) && reach < note[0] || (answering & 2) && reach < note[1];
#endif
#if defined(THIEF) && defined(WITHOUT_SIGNATURE)
	refused = 1;
#endif
#ifdef WITHOUT_WAITING_FOR_THE_SILENT
	waits = 0;
#else
	waits = (named & ~answering) != 0;
#endif
	lost_commit = !refused && !waits && ended < acked;
	sound_disk_refused = refused && ended == log
}

proctype disaster() {
	byte disk, heard, reach;
	bit refused, waits;
end:
	atomic {
		!revoked -> crashed = 1;
		select(disk: 0 .. log);
		if
		:: select(heard: 0 .. 3)
#ifdef RESTORE
		/* What a renewal alone has heard of is lost with etcd's record, unless a partner has heard of it since. */
		:: MAX(note[0], note[1]) >= acked -> restored = 1; recorded = 0; named = 0; heard = 3
#endif
		fi;
		judge(disk, heard)
	}
}

#ifndef ONLY
#define ONLY (two_primaries || lost_commit || sound_disk_refused)
#endif

proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}

init {
	atomic { run server(); run listener(); run renewer(0); run renewer(1); run time(); run disaster(); run promises() }
}
