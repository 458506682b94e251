/*
 * Must COMMIT PREPARED wait for the partner, though its home has decided already? For Spin.
 *
 * A part's log holds its PREPARE, which the partner has heard of, and then its commit and the mark that passes it. Its disk may go back, and
 * is admitted if it reaches all that the partner and the standby have heard of. An agent commits a prepared part by the home's decision,
 * which is dropped once a sync point has passed it. WITHOUT_WAIT lets the reply to COMMIT PREPARED leave before the partner has heard.
 */
#define PREPARED 1
#define COMMITTED 2
#define MARKED 3

byte log = PREPARED, heard = PREPARED, shipped = PREPARED;
bit decision = 1, replied, went_back, refused, rolled_back, read_without;

#ifdef WITHOUT_WAIT
#define MAY_REPLY	(log >= COMMITTED)
#else
#define MAY_REPLY	(heard >= COMMITTED)
#endif

active proctype part() {
end:
	do
	:: d_step { !refused && !rolled_back && log == PREPARED -> if :: !went_back || decision -> log = COMMITTED :: else -> rolled_back = 1 fi }
	:: d_step { !refused && log == COMMITTED -> log = MARKED }
	:: d_step { !refused && heard < log -> heard = log }
	:: d_step { !refused && shipped < log -> shipped = log }
	:: d_step { shipped == MARKED -> decision = 0 }
	:: d_step { !went_back && MAY_REPLY -> replied = 1 }
	:: atomic { !went_back -> went_back = 1; if :: log = PREPARED :: log > PREPARED -> log-- fi; refused = log < heard || log < shipped }
	/* The client has had its reply, and reads the part's rows. */
	:: d_step { !refused && replied && log < COMMITTED -> read_without = 1 }
	od
}

#ifndef ONLY
#define ONLY (rolled_back || read_without)
#endif

active proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}
