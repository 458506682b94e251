/*
 * A transaction across two nodes whose client may pause at any step, while the agent of its part asks the home for promises.
 * Until the client has its ticket, the part's floor moves up with its node's clock, which may differ from the home's by any amount.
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
byte part_clock = FIRST_FLOOR;
bool moves = true;	/* the floor */
byte ticket;	/* the floor in it, once the client has it */
#define FURTHEST 3
#define FLOOR (moves && least(part_clock, FURTHEST) > part_floor -> least(part_clock, FURTHEST) : part_floor)

active proctype home()
{
end:	do
	:: d_step { clock < LAST -> clock++ }
	:: d_step { ceiling < LAST -> ceiling++ }
#ifdef WITHOUT_ONE_WAY_TICKETS
	:: d_step { flight == 0 && decision == 0 && clock < LAST && ticket != 0 -> clock++; flight = clock }
#else
	:: d_step { flight == 0 && decision == 0 && clock < LAST && ticket != 0 && clock >= ticket -> clock++; flight = clock }
#endif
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
	:: d_step { part_clock < FURTHEST -> part_clock++ }
	:: d_step { mark < FLOOR && !committed -> mark++ }
	:: d_step { moves && ticket == 0 ->
		ticket = least(part_clock, FURTHEST);
#ifndef WITHOUT_FIXING
		part_floor = FLOOR; moves = false
#endif
	   }
	:: d_step { part_floor = FIRST_FLOOR; moves = false }	/* a restart, which ends the client's connection */
	:: d_step { decision != 0 && !committed -> assert(decision > mark); committed = true }
	:: atomic { !committed ->	/* a client that makes its timestamp up */
		select (ts : 1 .. LAST);
#ifdef WITHOUT_EARLIER_MARKS
		committed = ts > FLOOR;
#else
		committed = ts > FLOOR && ts > mark;
#endif
		assert(!committed || ts > mark); ts = 0
	   }
	od
}
