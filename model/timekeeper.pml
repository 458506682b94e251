/*
 * Grid lines are checked against timekeepers, for Spin. journal/the-timekeeper.md has the design.
 *
 * A client commits A on one node, hears the reply, and then commits B on another. A sync point or the watermark may lie on the line if
 * both nodes have found it sound against the same timekeeper. It must not then have B without A. One line is enough, since each is
 * judged by itself.
 *
 * A node that finds the line sound claims two things of the timekeeper's clock: that it showed less than the line whenever a commit at or
 * below the line began, and no less whenever a reply above the line left. One node is modelled in full, and takes either A or B. The
 * other does the worst that such a claim allows. So the search shows that every claim is true, and that holds for any number of nodes.
 * Each claim has a chain of exchanges of its own, which need to fit only on its side. So the node that takes A judges them only from below,
 * and the one that takes B only from above.
 *
 * A node takes timestamps from its raw clock plus an offset, which should be ahead of the timekeeper's clock. It releases replies by
 * the same clock less WIDTH, which should not be. Its marker asks again and again, and any message may be lost or take any time.
 * One of the clocks may stand still, or else jump ahead, any number of times and by any amount. Nothing rests on how a node steers,
 * so with STEER it may change its offset at will.
 *
 * With KEEPERS=2 there is a second timekeeper, or life of one, whose clock differs by any amount. With CRASH a node may restart with
 * any clock. With PUSH a timestamp of another node may raise its own. With CANCEL the faulty clock may both stand and jump, and with
 * BOTH_STAND the node's and the timekeeper's may stand in turn. The design assumes those away.
 * Each WITHOUT_ switch removes one safeguard, and timekeeper_test.go checks that Spin then finds the failure.
 */
#ifndef KEEPERS
#define KEEPERS 1
#endif
#define LINE	5
#define END		9	/* no clock runs beyond */
#define WIDTH	2	/* allows a round trip of one tick */
#define NONE	255

mtype = { idle, asked, answered, arrived, stamped, replied };

/* The node's raw clock, and then the timekeepers'. */
byte clock[1 + KEEPERS];
byte faulty;
bit stands;

/* The node. Of its highest timestamp, only the place beside the line matters. */
short offset = 1;
bit closed;			/* later timestamps lie above the line */
bit passed;			/* it has given out one that does */
bit spoiled;			/* a reply above the line was not held */
bit steered, crashed;

/* Its exchange: with whom, the two raw readings, the timekeeper's, and what held as the question left. */
mtype step = idle;
byte keeper, left, came, reading;
bit was_closed;
short least_since_question, most_since_question;

/* Its run of good exchanges: against whom, what the last one showed of that clock's lead, and the offsets since that one's question. */
byte against = NONE;
bit covers;			/* the run began below the line */
short most_lead, least_lead;
short least_offset, most_offset;

/* What the marks have said: a bit for each timekeeper against which the line is sound. */
byte sound;

/* The other node has found the line sound against this one. */
bit others_keeper;

bit takes_a;
mtype a = idle;
bit a_above, b_below;

#define MIN(x, y)	((x) < (y) -> (x) : (y))
#define MAX(x, y)	((x) > (y) -> (x) : (y))
#define LATEST	(clock[0] + offset)
#define ROOM		(clock[0] < END && clock[1] < END && clock[KEEPERS] < END)
#define FITS(most, least, low, high)	(takes_a -> (least) >= (high) - WIDTH : (most) < (low))

#ifdef WITHOUT_SAME_KEEPER
#define POINT	(sound != 0)
#else
#define POINT	(sound & 1 << others_keeper)
#endif

#ifdef WITHOUT_HOLD
#define HELD	false
#else
#define HELD	(a_above && LATEST - WIDTH < LINE)
#endif

inline tick(except) {
	for (i : 0 .. KEEPERS) {
		clock[i] = clock[i] + (i != except)
	}
	i = 0
}

inline read_clock() {
	closed = closed || LATEST >= LINE;
	passed = passed || LATEST > LINE
}

inline stamp(above) {
	above = closed || LATEST > LINE;
	closed = closed || LATEST >= LINE;
	passed = passed || above
}

inline forget_exchange() {
	step = idle; keeper = 0; left = 0; came = 0; was_closed = 0;
	least_since_question = 0; most_since_question = 0;
#ifndef WITHOUT_NONCE
	reading = 0
#endif
}

inline end_run() {
	against = NONE; covers = 0; most_lead = 0; least_lead = 0; least_offset = 0; most_offset = 0
}

inline ask(whom) {
#ifdef WITHOUT_CLOSING
	was_closed = 1;
#else
	read_clock();
	was_closed = closed;
#endif
	step = asked; keeper = whom; left = clock[0];
	least_since_question = offset; most_since_question = offset
}

/* A good exchange extends the run, or begins one. Any other is passed over. A node keeps two chains, each of which is such a run with some answers lost. */
inline judge() {
	most = reading - left;
	least = reading - came;
#ifdef WITHOUT_FORMER_OFFSETS
	least_offset = offset; most_offset = offset; least_since_question = offset; most_since_question = offset;
	most_lead = most; least_lead = least;
#endif
#ifdef WITHOUT_BOUND_FROM_ABOVE
	most = least_since_question - 1;
#endif
#ifdef WITHOUT_BOUND_FROM_BELOW
	least = most_since_question;
#endif
	if
	:: FITS(most, least, least_since_question, most_since_question) ->
		if
#ifdef WITHOUT_RUN_FOR_EACH_LIFE
		:: against != NONE &&
#else
		:: against == keeper &&
#endif
		   FITS(MAX(most, most_lead), MIN(least, least_lead), least_offset, most_offset)
		:: else ->
#ifdef WITHOUT_EXCHANGE_BEFORE
			covers = 1
#elif defined(WITHOUT_LAST_TIMESTAMP)
			covers = LATEST <= LINE && reading < LINE
#else
			covers = !passed && reading < LINE
#endif
		fi;
		against = keeper; most_lead = most; least_lead = least;
		least_offset = least_since_question; most_offset = most_since_question;
		if
#ifdef WITHOUT_KEEPERS_READING
		:: covers && was_closed && !spoiled ->
#else
		:: covers && was_closed && !spoiled && reading >= LINE ->
#endif
			sound = sound | 1 << keeper
		:: else
		fi
	:: else
	fi;
	most = 0; least = 0;
	forget_exchange()
}

inline steer(to) {
	steered = 1; offset = to;
	if
	:: step != idle -> least_since_question = MIN(least_since_question, to); most_since_question = MAX(most_since_question, to)
	:: else
	fi;
	if
	:: against != NONE -> least_offset = MIN(least_offset, to); most_offset = MAX(most_offset, to)
	:: else
	fi
}

/* The next life starts above its ceiling, and so above all that this one has given out. */
inline crash(to) {
	crashed = 1; clock[0] = to; spoiled = 0;
	forget_exchange();
	end_run();
#ifdef WITHOUT_BOOT_CEILING
	passed = 0
#endif
}

active proctype fleet() {
	byte i;
	short most, least;

	atomic {
		select (faulty : 0 .. 1);
		if :: stands = 1 :: skip fi;
		if :: takes_a = 1 :: skip fi;
#if KEEPERS > 1
		if :: clock[2] = 1 :: clock[2] = 3 :: clock[0] = 2; clock[1] = 2 :: skip fi;
		if :: others_keeper = 1 :: skip fi;
#endif
	}
	do
	:: d_step { ROOM -> tick(NONE) }
#ifdef CANCEL
	:: d_step { ROOM -> tick(faulty) }
	:: d_step { ROOM -> clock[faulty]++ }
#elif defined(BOTH_STAND)
	:: d_step { ROOM -> tick(0) }
	:: d_step { ROOM -> tick(1) }
#else
	:: d_step { ROOM && stands -> tick(faulty) }
	:: d_step { ROOM && !stands -> clock[faulty]++ }
#endif

	/* The marker. */
	:: d_step { step == idle -> ask(0) }
	:: d_step { step == idle && KEEPERS > 1 -> ask(KEEPERS - 1) }
	:: d_step { step == asked -> step = answered; reading = clock[1 + keeper] }
	:: d_step { step == answered -> step = arrived; came = clock[0] }
	:: d_step { step == arrived -> judge() }
	:: d_step { step != idle -> forget_exchange() }
#ifdef WITHOUT_NONCE
	:: d_step { step == asked -> step = answered }	/* by a copy of the last answer */
#endif
#ifdef WITHOUT_STEP_GUARD
	:: d_step { step == answered -> step = arrived; came = left }	/* a step of the wall clock makes the kernel's time seem earlier */
#endif
#ifdef STEER
	:: d_step { !steered -> steer(0) }
	:: d_step { !steered -> steer(-2) }
	:: d_step { !steered -> steer(3) }
#endif
#ifdef CRASH
	:: d_step { !crashed && a != stamped -> crash(clock[1]) }
	:: d_step { !crashed && a != stamped -> crash(0) }
#endif
#ifdef PUSH
	:: d_step { !passed -> closed = 1; passed = 1 }
#endif

	/* The node takes A. A reply that would have to wait for long gives up the line instead. */
	:: d_step { takes_a && a == idle -> a = stamped; stamp(a_above) }
	:: d_step { a == stamped && !HELD -> a = replied }
	:: d_step { a == stamped && HELD && LATEST < LINE ->
		a = replied;
#ifndef WITHOUT_SPOILING
		spoiled = 1
#endif
	}
	:: d_step { takes_a && a == replied && a_above && clock[1 + others_keeper] < LINE -> b_below = 1 }

	/* The node takes B. */
	:: d_step { !takes_a && clock[1 + others_keeper] >= LINE -> stamp(i); b_below = b_below || !i; i = 0 }

#ifdef REACH
	/* The safeguards must not forbid every sync point. Here only the last timekeeper serves, and A lies above the line. */
	:: sound == 1 << (KEEPERS - 1) && POINT && a == replied && a_above -> assert(0)
#else
	:: POINT && b_below -> assert(0)
#endif
	od
}
