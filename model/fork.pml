/*
 * A failover to an earlier sync point, and the two ways out of one that gets stuck, for Spin. The moves are those of
 * internal/role/handoff/fork.go. handoff.pml has the leases and the fences in detail; here a cluster has one lease.
 *
 * East is the primary and west the standby, with two nodes each. A node's rows are a set of commits, one bit each. East's
 * commits span both nodes, so a node that goes back alone tears them. One disk may be lost, at any moment.
 *
 * Each WITHOUT_ switch removes one safeguard. fork_test.go checks that Spin then finds the failure.
 */
#define COMMITS 3
#define POINTS 5
#define LEASE 2

mtype = { across, back, again, idle, watching, planned, revoked };

/* The ledger. A sync point has the same commits on both nodes. */
byte head, highest;
byte held[POINTS + 1], u[POINTS + 1];
byte last;				/* the head when east's reign ended */

/* The role record, and the command. */
byte handoffs, origin, base;
mtype course = across, asked, command = idle;
byte target;
bit west_leads, rejoin_allowed, rejoin_checked;
byte wait;
bit renewed;			/* since the command began to watch */

/* The clusters. */
byte lease[2], clock[2];
byte commits, acked, own;	/* own: what west has committed since it opened */
byte east[2], west[2];		/* rows */
bit east_undone[2], east_empty[2], east_open[2];
bit west_open[2];
byte oldest[2], newest[2];	/* the sync points that a west node's history reaches; 0 if it has no copy */
byte archived[2];			/* the archive reaches the sync points from 1 to this one */
byte saved[2];				/* the commits that a west node saved before it undid them */
bit had_history[2];
byte reported;
bit disk_lost, lost_since_plan;

bit two_primaries, number_reused, backwards, stuck_unforced, unreported, torn;

#define IN_TABLES(n, p)	(oldest[n] > 0 && oldest[n] <= (p) && (p) <= newest[n])
#define REACHES(n, p)	(IN_TABLES(n, p) || (p) <= archived[n])
#define ALL_REACH(p)	((p) > 0 && (p) <= LATEST && REACHES(0, p) && REACHES(1, p))
#ifdef WITHOUT_ONLY_FURTHER_BACK
#define LATEST			(handoffs == 0 -> head : last)
#else
#define LATEST			(handoffs == 0 -> head : origin)	/* a node that opens gives up all that is later */
#endif
#define SOME_POINT		(ALL_REACH(1) || ALL_REACH(2) || ALL_REACH(3))
#define STUCK			(handoffs == 1 && !(west_open[0] && west_open[1]))
#define INTACT(n)		(!east_undone[n] && !east_empty[n])
#ifdef WITHOUT_ARCHIVE_BEFORE_COPY
#define MAY_WIPE	true
#else
#define MAY_WIPE	(archived[n] >= newest[n])
#endif
#ifdef WITHOUT_REJOIN_COMPARE
#define NOT_REJOINING	true
#else
#define NOT_REJOINING	(!(asked == back && rejoin_allowed))
#endif
#ifdef WITHOUT_REJOIN_AFTER_OPENING
#define MAY_REJOIN	true
#else
#define MAY_REJOIN	(west_open[0] && west_open[1])
#endif

inline append(rows, at) {
	head++;
	number_reused = number_reused || head <= highest;
	backwards = backwards || at <= u[head - 1];
	highest = head; held[head] = rows; u[head] = at
}

proctype primary() {
end:
	do
	:: d_step { command != revoked && (handoffs == 0 || west_leads) -> lease[west_leads] = LEASE; renewed = 1 }
	:: d_step { handoffs == 0 && lease[0] > 0 && commits < COMMITS - 1 && !east_empty[0] && !east_empty[1] ->
		clock[0]++; east[0] = east[0] | 1 << commits; east[1] = east[1] | 1 << commits; acked = acked | 1 << commits; commits++ }
	/* A node of west that has opened takes a write of its own. */
	:: d_step { west_leads && west_open[0] && lease[1] > 0 && commits < COMMITS ->
		clock[1]++; backwards = backwards || clock[1] <= u[head];
		west[0] = west[0] | 1 << commits; own = own | 1 << commits; commits++ }
	:: d_step { handoffs == 0 && command != revoked && clock[0] > u[head] && (head == 0 || oldest[0] > 0 && oldest[1] > 0) && !east_empty[0] && !east_empty[1] ->
		append(east[0], clock[0]);
		west[0] = east[0]; west[1] = east[1]; newest[0] = head; newest[1] = head;
		if :: head == 1 -> oldest[0] = 1; oldest[1] = 1 :: else fi }
	od
}

proctype node(bit n) {
end:
	do
	:: d_step { handoffs == 0 && IN_TABLES(n, archived[n] + 1) -> archived[n]++ }
	:: d_step { !disk_lost && !west_open[n] -> disk_lost = 1; lost_since_plan = 1; oldest[n] = 0; newest[n] = 0; west[n] = 0;
		saved[n] = 0; had_history[n] = 0 }
	:: d_step { !disk_lost && !east_open[n] && handoffs > 0 -> disk_lost = 1; east_empty[n] = 1; east[n] = 0 }

	/* session.afterGap */
	:: d_step { handoffs == 0 && command == idle && oldest[n] > 0 && MAY_WIPE -> oldest[n] = 0; newest[n] = 0; west[n] = 0 }

	/* reign.Open, after rejoin.Retract */
	:: d_step { west_leads && !west_open[n] && command != revoked && REACHES(n, origin) ->
		if
		:: handoffs == 1 -> had_history[n] = IN_TABLES(n, last)
		:: else -> had_history[n] = had_history[n] || IN_TABLES(n, last)
		fi;
#ifndef WITHOUT_SAVING_FIRST
		saved[n] = saved[n] | (west[n] & ~held[origin]);
#endif
		if :: !IN_TABLES(n, origin) -> oldest[n] = origin :: else fi;
		west[n] = held[origin]; newest[n] = origin; west_open[n] = 1;
#ifdef WITHOUT_CLOCK_ABOVE_HEAD
		clock[1] = (clock[1] > u[origin] -> clock[1] : u[origin])
#else
		clock[1] = (clock[1] > u[base] -> clock[1] : u[base])
#endif
	}
	:: d_step { west_leads && command == idle && !west_open[n] && !REACHES(n, origin) && !lost_since_plan -> stuck_unforced = 1 }

	/* rejoin.Follow. The slot has moved on to the last sync point, so the log has only what lies above that. */
	:: d_step { rejoin_allowed && west_open[n] && !east_undone[n] && !east_empty[n] && !east_open[n] ->
		reported = (east[n] & ~held[last]) | saved[n];
		unreported = unreported || had_history[n] && (east[n] & ~held[origin] & ~reported) != 0;
		reported = 0; east[n] = held[origin]; east_undone[n] = 1 }

	/* reign.resume. It takes the node as it finds it, unless its disk is new. */
	:: d_step { course == back && !east_open[n] && !east_empty[n] -> east_open[n] = 1; lease[0] = LEASE }
#ifdef WITHOUT_NO_REFILL_ON_THE_WAY_BACK
	:: d_step { course == back && east_empty[n] && last <= archived[n] -> east[n] = held[last]; east_empty[n] = 0; east_open[n] = 1 }
#endif
	:: d_step { east_open[0] && east_open[1] && east[0] != east[1] -> torn = 1 }
	od
}

inline plan(p) {
	target = p; asked = (handoffs == 0 -> across : again); command = planned; lost_since_plan = 0
}

#ifdef WITHOUT_REACH_CHECK
#define MAY_CHOOSE(p)	((p) <= LATEST)
#else
#define MAY_CHOOSE(p)	ALL_REACH(p)
#endif

proctype operator() {
end:
	do
	/* lease.Watch. The wait for the last lease starts here, in case nothing is renewed from now on. */
	:: d_step { command == idle && (handoffs == 0 || STUCK) -> command = watching; renewed = 0; wait = LEASE }
	:: d_step { command == watching && MAY_CHOOSE(1) -> plan(1) }
	:: d_step { command == watching && MAY_CHOOSE(2) -> plan(2) }
	:: d_step { command == watching && STUCK && INTACT(0) && INTACT(1) -> asked = back; command = planned }
	:: d_step { command == watching -> command = idle; wait = 0 }

	/* choose, and Machine.confirmSilence */
	:: d_step { command == planned && NOT_REJOINING -> command = revoked; rejoin_checked = 0;
#ifndef WITHOUT_CONFIRMED_SILENCE
		if :: renewed -> wait = LEASE :: else fi
#endif
	}

	/* swap */
	:: d_step { command == revoked && wait == 0 ->
		if :: handoffs == 0 -> last = head :: else fi;
		two_primaries = two_primaries || lease[west_leads] > 0;
		handoffs++; course = asked; command = idle; west_leads = asked != back;
		if
		:: asked == back -> origin = last
		:: else ->
			origin = target; west_open[0] = 0; west_open[1] = 0; rejoin_allowed = 0;
			if
#ifdef WITHOUT_APPENDING
			:: target < head -> head = target
#else
			:: target < head -> append(held[target], u[head - 1] + 1)
#endif
			:: else
			fi
		fi;
		base = head }

	/* The first sync point of the new reign. */
	:: d_step { west_leads && command == idle && head == base && head < POINTS && west_open[0] && west_open[1] && east_undone[0] && east_undone[1] ->
		clock[1]++; append(west[1], clock[1]) }

	/* "tidemark rejoin" looks, and then gives its consent if the role record is unchanged. */
	:: d_step { west_leads && command != revoked && !rejoin_allowed && MAY_REJOIN -> rejoin_checked = 1 }
	:: d_step { rejoin_checked -> rejoin_allowed = 1; rejoin_checked = 0 }
	od
}

proctype time() {
end:
	do
	:: d_step {
		lease[0] = (lease[0] > 0 -> lease[0] - 1 : 0);
		lease[1] = (lease[1] > 0 -> lease[1] - 1 : 0);
		wait = (wait > 0 -> wait - 1 : 0) }
	od
}

/* Only a lost disk may leave the standby without a sync point that all its nodes can reach. */
#define nothing_promotable	(handoffs == 0 && head > 0 && !disk_lost && !SOME_POINT)
/* A failover that is stuck for good can go back, or start again. */
#define no_way_out	(STUCK && !(REACHES(0, origin) && REACHES(1, origin)) && !(INTACT(0) && INTACT(1) && !rejoin_allowed) && !SOME_POINT)

#ifndef ONLY
#define ONLY	(two_primaries || number_reused || backwards || stuck_unforced || unreported || torn || nothing_promotable || no_way_out)
#endif

proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}

init {
	atomic { run primary(); run node(0); run node(1); run operator(); run time(); run promises() }
}
