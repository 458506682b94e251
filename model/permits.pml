/*
 * Permits for plain reads, for Spin. A leader and its replica are read, and a successor may take over at any time. The voucher is the
 * leader's partner on the primary, and etcd on the standby. "Confirmed" stands for an acknowledged commit or a published sync point.
 *
 * A permit is the time that is left of it by its holder's clock, and by a partner's. A frozen machine misses ticks of its own clock.
 * One search has the readers of the leader, with OF_LEADER, and another those of the replica.
 * With RUNNING_CLOCKS no machine can be frozen, and no reader asks the partner. Each WITHOUT_ switch removes one safeguard.
 */
#define PERMIT	2
#define COMMITS	2

typedef Permit {
	byte own, partners;
	byte log_end;		/* that came with the grant */
	byte step;			/* of a renewal */
}
Permit permit[2], next[2];
#define LEADER	0
#define REPLICA	1

byte flushed, received, replayed;	/* by the leader, and by the replica */
byte confirmed;			/* the leader's commits; the successor's count as one beyond all */
bit confirming;
byte held, awaited;		/* what is left of the replica's permit at the leader, and of the one that a commit has found */
bit dismissed;
byte successor_waits;

byte must_show[2];		/* what had been confirmed when the statement came */
byte reading[2], goal;
bit stale;

#define LESS(x)		x = (x > 0 -> x - 1 : 0)
#define MAX(a, b)	(a > b -> a : b)
#if defined(RUNNING_CLOCKS) || defined(WITHOUT_THE_PARTNERS_CLOCK)
#define HOLDS(s)	(permit[s].own > 0)
#else
#define HOLDS(s)	(permit[s].own > 0 && permit[s].partners > 0)
#endif

inline set_out(s) { next[s].own = PERMIT; next[s].partners = PERMIT }
inline begin(s) {
#ifdef WITHOUT_COUNTING_FROM_THE_QUESTION
	set_out(s);
#endif
	permit[s].own = next[s].own; permit[s].partners = next[s].partners; permit[s].log_end = next[s].log_end;
	next[s].own = 0; next[s].partners = 0; next[s].log_end = 0; next[s].step = 0
}
inline tick(s) { LESS(permit[s].own); LESS(next[s].own) }
inline tick_others() {
	LESS(permit[LEADER].partners); LESS(next[LEADER].partners); LESS(permit[REPLICA].partners); LESS(next[REPLICA].partners);
	LESS(successor_waits)
}
inline tick_leader() { tick(LEADER); LESS(held); LESS(awaited) }

active proctype node() {
end:
	do
	/* A commit may be confirmed on the word of another replica, or of none. */
	:: d_step { !confirming && flushed < COMMITS -> flushed++; confirming = 1; awaited = held }
#ifdef WITHOUT_WAITING_FOR_HOLDERS
	:: d_step { confirming && !dismissed -> confirming = 0; confirmed = flushed; awaited = 0 }
#else
	:: d_step { confirming && !dismissed && (received == flushed || awaited == 0) -> confirming = 0; confirmed = flushed; awaited = 0 }
#endif
	:: d_step { received < flushed -> received++ }
	:: d_step { replayed < received -> replayed++ }

	/* The successor. */
	:: d_step { !dismissed -> dismissed = 1; successor_waits = PERMIT }
#ifdef WITHOUT_THE_SUCCESSORS_WAIT
	:: d_step { dismissed -> confirmed = COMMITS + 1 }
#else
	:: d_step { dismissed && successor_waits == 0 -> confirmed = COMMITS + 1 }
#endif

	/* Renewals and reads. */
#ifdef OF_LEADER
	:: d_step { next[LEADER].step == 0 -> set_out(LEADER); next[LEADER].step = 1 }
	:: d_step { next[LEADER].step == 1 && !dismissed -> next[LEADER].step = 2 }
	:: d_step { next[LEADER].step == 2 -> begin(LEADER) }
	:: d_step { reading[LEADER] == 0 -> must_show[LEADER] = confirmed; reading[LEADER] = 1 }
	:: d_step { reading[LEADER] == 1 && HOLDS(LEADER) -> stale = stale || flushed < must_show[LEADER]; reading[LEADER] = 0; must_show[LEADER] = 0 }
#else
	:: d_step { next[REPLICA].step == 0 -> set_out(REPLICA); next[REPLICA].step = 1 }
	:: d_step { next[REPLICA].step == 1 -> held = PERMIT; next[REPLICA].step = 2;
#ifndef WITHOUT_THE_END_OF_THE_LOG
		next[REPLICA].log_end = flushed
#endif
		}
#ifdef WITHOUT_THE_VOUCHER_FOR_A_REPLICA
	:: d_step { next[REPLICA].step == 2 -> next[REPLICA].step = 3 }
#else
	:: d_step { next[REPLICA].step == 2 && !dismissed -> next[REPLICA].step = 3 }
#endif
	:: d_step { next[REPLICA].step == 3 -> begin(REPLICA) }
	:: d_step { reading[REPLICA] == 0 -> must_show[REPLICA] = confirmed; reading[REPLICA] = 1 }
	:: d_step { reading[REPLICA] == 1 && HOLDS(REPLICA) -> reading[REPLICA] = 2;
#ifdef WITHOUT_REPLAYING_WHAT_WAS_RECEIVED
		goal = permit[REPLICA].log_end
#else
		goal = MAX(permit[REPLICA].log_end, received)
#endif
		}
	:: d_step { reading[REPLICA] == 2 && replayed >= goal -> stale = stale || replayed < must_show[REPLICA]; reading[REPLICA] = 0; must_show[REPLICA] = 0; goal = 0 }
#endif

	/* Time. */
	:: d_step { tick_others(); tick_leader(); tick(REPLICA) }
#ifndef RUNNING_CLOCKS
	:: d_step { tick_others(); tick_leader() }
	:: d_step { tick_others(); tick(REPLICA) }
#endif
	:: atomic { stale -> assert(false) }
	od
}
