/*
 * The partner hears of a flush while the replicas do (extension/src/node/overlap.c), for Spin. hearing.pml has the lease and the clocks.
 *
 * A leader has two replicas. A note says how far commits are on some replica (through), how far the leader has flushed (ahead), and which
 * lives of replicas must all have a commit above "through" before its reply. Datagrams are lost, late and reordered, and the partner may be
 * replaced. A replica may restart with any earlier disk, and be promoted at any time, while the old leader goes on.
 *
 * Each WITHOUT_ switch removes one safeguard. MEMORY lets a replica go back without a restart, which the rules cannot survive.
 */
#ifndef COMMITS
#define COMMITS 1
#endif
#define QUESTIONS 2
#define VERSIONS 4
#define MAX(a, b)	((a) > (b) -> (a) : (b))

typedef Note { byte number, through, ahead, version, life[2] }

/* The leader. "told" and "heard" are the highest "ahead" of this version. */
byte flushed, through, acked, version, number, told, heard, heard_through;
byte session[2], confirmed[2];		/* the life behind each WAL sender, or 0, and its word */
/* A commit that looks at the replicas, in two steps. */
bit looking;
byte seen_version;

byte life[2] = 1, disk[2];
bit restarted, had_second;
Note flying[2], kept;
byte in_etcd;
bit replaced, promoted, dismissed, admitted, old_disk;
byte ended;

inline clear(n) { n.number = 0; n.through = 0; n.ahead = 0; n.version = 0; n.life[0] = 0; n.life[1] = 0 }

inline begin_version() {
	version++;
	heard = 0;
#ifndef WITHOUT_LOWERING_AHEAD
	told = 0;
#endif
}

#ifdef WITHOUT_EVERY_REPLICA
#define ALL_HAVE(p)	true
#else
#define ALL_HAVE(p)	((session[0] == 0 || confirmed[0] >= (p)) && (session[1] == 0 || confirmed[1] >= (p)))
#endif
#ifdef WITHOUT_THROUGH_FIRST
#define READY(p)	(MAX(confirmed[0], confirmed[1]) >= (p))
#else
#define READY(p)	(through >= (p))
#endif
#ifdef WITHOUT_SECOND_LOOK
#define SAME_VERSION	true
#else
#define SAME_VERSION	(seen_version == version)
#endif

active proctype leader() {
end:
	do
	:: d_step { flushed < COMMITS -> flushed++ }
	:: d_step { MAX(confirmed[0], confirmed[1]) > through -> through++ }
	:: d_step { heard_through > acked -> acked++; looking = 0; seen_version = 0 }
	:: d_step { !looking && heard > acked -> looking = 1; seen_version = version }
	:: d_step { looking -> if :: READY(acked + 1) && ALL_HAVE(acked + 1) && SAME_VERSION -> acked++ :: else fi; looking = 0; seen_version = 0 }
	/* Renewals bring a new partner, and then name the old one no more. Its answers may still be read. */
	:: d_step { !replaced && !dismissed && version < VERSIONS -> replaced = 1; in_etcd = through; clear(kept); clear(flying[0]); clear(flying[1]);
#ifndef WITHOUT_VERSION_OF_PARTNER
		begin_version()
#endif
	}
	od
}

inline ask(d) {
	number++;
	flying[d].number = number; flying[d].through = through; flying[d].ahead = (told > through -> told : 0); flying[d].version = version;
	flying[d].life[0] = session[0]; flying[d].life[1] = session[1]
}

#ifdef WITHOUT_ORDER_OF_NOTES
#define IS_NEWER(n)	(n.number != 0)
#else
#define IS_NEWER(n)	(n.number > kept.number)
#endif
#ifdef WITHOUT_VERSION_OF_ANSWER
#define IS_CURRENT(n)	true
#else
#define IS_CURRENT(n)	(n.version == version)
#endif

active [2] proctype datagram() {
	bit d = _pid % 2;
end:
	do
	/* A WAL sender asks about the flush. A commit or the marker asks about "through". */
	:: d_step { flying[d].number == 0 && number < QUESTIONS && (session[0] != 0 || session[1] != 0) -> told = flushed; ask(d) }
	:: d_step { flying[d].number == 0 && number < QUESTIONS -> ask(d) }
	:: d_step { flying[d].number != 0 -> clear(flying[d]) }
	:: d_step { IS_NEWER(flying[d]) && !dismissed -> kept.number = flying[d].number; kept.through = MAX(kept.through, flying[d].through);
		kept.ahead = flying[d].ahead; kept.life[0] = flying[d].life[0]; kept.life[1] = flying[d].life[1] }
	/* The answer may have left before the dismissal, and be read at any time. */
	:: d_step { flying[d].number != 0 && flying[d].number <= kept.number -> heard_through = MAX(heard_through, flying[d].through);
		if :: IS_CURRENT(flying[d]) -> heard = MAX(heard, flying[d].ahead) :: else fi }
	od
}

#ifdef WITHOUT_LIVES
#define IS_NAMED	(kept.life[0] != 0)
#else
#define IS_NAMED	(kept.life[0] == life[0])
#endif

/* The two are alike, so only the first restarts and is promoted. */
#define FOLLOWS	(r == 1 || !promoted)
active [2] proctype replica() {
	bit r = _pid % 2;
end:
	do
	:: d_step { FOLLOWS && session[r] == 0 && version < VERSIONS -> session[r] = life[r]; confirmed[r] = disk[r]; had_second = had_second || r; begin_version() }
	:: d_step { session[r] != 0 && version < VERSIONS -> session[r] = 0; confirmed[r] = 0; begin_version() }
	:: d_step { FOLLOWS && session[r] == life[r] && disk[r] < flushed -> disk[r]++ }
	:: d_step { session[r] == life[r] && confirmed[r] < disk[r] -> confirmed[r] = disk[r] }
	:: atomic { r == 0 && !promoted && !restarted -> restarted = 1;
#ifndef MEMORY
		life[r]++;
#endif
		if :: skip :: disk[r] > 0 -> disk[r]-- :: disk[r] = 0 fi }
	:: d_step { r == 0 && !promoted -> promoted = 1 }
	:: d_step { r == 0 && promoted && !dismissed -> dismissed = 1; ended = disk[r];
#ifdef WITHOUT_TWO_POSITIONS
		old_disk = ended < MAX(kept.through, in_etcd) || ended < kept.ahead;
#else
		old_disk = ended < MAX(kept.through, in_etcd);
#endif
		admitted = !old_disk && (ended >= kept.ahead || IS_NAMED)
	}
	od
}

#define lost_commit			(admitted && ended < acked)
/* As without the overlap, a disk is called old only if it lacks what some replica has confirmed. */
#define sound_disk_refused	(old_disk && ended >= through)
/* A node's only replica needs no operator unless it has restarted. */
#define needless_consent	(dismissed && !admitted && !old_disk && !restarted && !had_second)

#ifndef ONLY
#define ONLY (lost_commit || sound_disk_refused || needless_consent)
#endif

active proctype promises() {
end:
	atomic { ONLY -> assert(false) }
}
