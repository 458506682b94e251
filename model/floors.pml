/*
 * A transaction across two nodes whose client may pause at any step, while the agent of its part asks the home for promises.
 * Either node may restart. No part may be committed at or below a mark of its node, and no decision may lie there.
 * extension/src/commit/promise.c has the rules. Each WITHOUT_ switch takes one away.
 */
#define LAST 6
#define FIRST_FLOOR 1
#define least(a, b) ((a) < (b) -> (a) : (b))

byte clock = FIRST_FLOOR, ceiling = FIRST_FLOOR;	/* the home's; the ceiling is durable */
byte flight, decision;	/* the timestamp of the home's commit, before and after it is visible */
bool logged;
bool cut_off;	/* the home has restarted amid the agent's question */
byte part_floor = FIRST_FLOOR, mark;
bool committed;

active proctype home()
{
end:	do
	:: d_step { clock < LAST -> clock++ }
	:: d_step { ceiling < LAST -> ceiling++ }
	:: d_step { flight == 0 && decision == 0 && clock < LAST -> clock++; flight = clock }
	:: d_step { flight != 0 && flight <= ceiling -> logged = true }
	:: d_step { logged -> decision = flight; flight = 0; logged = false }
	:: atomic {	/* a restart or a leader move, which may keep a commit that was only logged */
		if
		:: logged -> decision = flight
		:: logged = false
		fi;
		flight = 0; logged = false; clock = ceiling; cut_off = true
	   }
	od
}

active proctype agent()
{
	byte promised;
	bool undecided;
end:	do
	::
#ifdef WITHOUT_LATER_SNAPSHOT
		undecided = decision == 0;
#endif
		promised = clock;
#ifndef WITHOUT_CEILING
		promised = least(promised, ceiling);
#endif
#ifdef WITHOUT_LOGGED_FLIGHTS
		promised = (flight != 0 && !logged -> least(promised, flight - 1) : promised);
#else
		promised = (flight != 0 -> least(promised, flight - 1) : promised);
#endif
#ifndef WITHOUT_LATER_SNAPSHOT
		undecided = decision == 0;
#endif
		undecided = undecided && !cut_off;
		/* The answer may be on its way for any time. */
		d_step { part_floor = (undecided && promised > part_floor -> promised : part_floor); cut_off = false }
	od
}

active proctype part()
{
	byte ts;
end:	do
	:: d_step { mark < part_floor && !committed -> mark++ }
	:: part_floor = FIRST_FLOOR	/* a restart */
	:: d_step { decision != 0 && !committed -> assert(decision > mark); committed = true }
	:: atomic { !committed ->	/* a client that makes its timestamp up */
		select (ts : 1 .. LAST);
#ifdef WITHOUT_EARLIER_MARKS
		committed = ts > part_floor;
#else
		committed = ts > part_floor && ts > mark;
#endif
		assert(!committed || ts > mark); ts = 0
	   }
	od
}
