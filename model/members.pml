/*
 * Three members of etcd that may start with old disks, and the gate that holds them back (internal/witness/gate.go), for Spin.
 *
 * Raft is cut down to what an old disk can break. A log is the list of its entries' terms. An election and a commit are each one
 * step of two members. The clients are one record: the receipt of the last write that was confirmed to any of them.
 *
 * It is assumed that a client which holds that receipt answers a member that starts. Otherwise it is as WITHOUT_GATE.
 * The counts by which peers date a disk are left out. They only refuse more disks.
 *
 * HONEST has no old disks, and checks that the gate never stops a member that has heard from a quorum.
 * Each WITHOUT_ switch removes one safeguard. members_test.go checks that Spin then finds the failure.
 */
#define MEMBERS 3
#ifndef ENTRIES
#define ENTRIES 2
#endif
#define TERMS 2
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif

typedef Disk {
	byte term;				/* the latest that the member has voted in */
	byte length;
	byte entry[ENTRIES + 1]	/* entry[0] stays 0 */
};

mtype = { down, asked, running };

Disk disk[MEMBERS];
Disk saved;					/* any member may be given it, as by a restore of all from one snapshot */
Disk blank;
mtype state[MEMBERS] = running;
bit leads[MEMBERS];
byte seen[MEMBERS];			/* the highest receipt that the member was shown at its start */
byte goal[MEMBERS];			/* until its log reaches this, it deals only with peers whose logs do */
byte holder[MEMBERS];		/* the peer whose log that was */

byte receipt;
byte confirmed_index, confirmed_term;
byte rollbacks, highest_term;

hidden byte i;

#define POSITION(term, index) ((term) * (ENTRIES + 1) + (index))
#define END(m) POSITION(disk[m].entry[disk[m].length], disk[m].length)
#define THIRD (3 - m - peer)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef WITHOUT_SHUNNING
#define DEALS(m, peer) true
#else
#define DEALS(m, peer) (END(m) >= goal[m] || END(peer) >= goal[m])
#endif
#define IN_TOUCH(m, peer) (state[m] == running && state[peer] == running && DEALS(m, peer) && DEALS(peer, m))

#define REACHES(m, peer) (MAX(END(m), END(peer)) >= seen[m])

inline copy_log(to, from) {
	to.length = from.length;
	for (i : 1 .. ENTRIES) { to.entry[i] = from.entry[i] }
}

inline append(m) { disk[m].length++; disk[m].entry[disk[m].length] = disk[m].term }

inline forget(m) { seen[m] = 0; goal[m] = 0; holder[m] = 0 }

/* overcome. A member that has caught up deals with all from then on. */
inline overcome(m) {
	if
	:: END(m) >= goal[m] -> forget(m)
	:: else
	fi
}

proctype Pair(byte m; byte peer) {
end:
	do
	/* The peer votes for this member, which begins its term with an entry. */
	:: d_step { IN_TOUCH(m, peer) && END(m) >= END(peer) && MAX(disk[m].term, disk[peer].term) < TERMS && disk[m].length < ENTRIES ->
		disk[m].term = MAX(disk[m].term, disk[peer].term) + 1;
		disk[peer].term = disk[m].term;
		highest_term = MAX(highest_term, disk[m].term);
		leads[m] = 1; leads[peer] = 0;
		append(m)
	}
	:: d_step { leads[m] && disk[m].length < ENTRIES -> append(m) }
	/* The peer takes the leader's log, which commits it. A client is told. */
	:: d_step { leads[m] && IN_TOUCH(m, peer) && disk[m].term >= disk[peer].term ->
		assert(disk[m].entry[confirmed_index] == confirmed_term);
		copy_log(disk[peer], disk[m]);
		disk[peer].term = disk[m].term; leads[peer] = 0;
		overcome(peer);
		confirmed_index = disk[m].length; confirmed_term = disk[m].term;
#ifdef WITHOUT_COMMITTED_INDEX
		receipt = END(m) - 1	/* etcd answers a write before it raises its applied index */
#else
		receipt = END(m)
#endif
	}
	/* The gate, while the third member is silent. A peer answers before it runs etcd. */
	:: d_step { state[m] == asked && state[peer] != down && REACHES(m, peer) ->
		state[m] = running; goal[m] = END(peer); holder[m] = peer; overcome(m);
#ifndef WITHOUT_NEW_TERM
		disk[m].term = highest_term		/* outvote: it may have forgotten a vote for the silent one */
#endif
	}
	/* The gate, when both answer and this peer has the longer log. */
	:: d_step { state[m] == asked && state[peer] != down && state[THIRD] != down && END(peer) >= END(THIRD) && REACHES(m, peer) ->
		state[m] = running; goal[m] = END(peer); holder[m] = peer; overcome(m)
	}
#ifdef HONEST
	:: d_step { state[m] == asked && state[peer] != down -> assert(REACHES(m, peer)) }
#endif
	/* lag.update: a peer whose log has become shorter is no longer waited for, but what the clients have seen is. */
	:: d_step { state[m] == running && END(m) < goal[m] && holder[m] == peer && state[peer] != down && END(peer) < goal[m] ->
#ifdef WITHOUT_FLOOR
		goal[m] = END(peer)
#else
		goal[m] = MAX(END(peer), seen[m])
#endif
	}
	od
}

proctype Member(byte m) {
end:
	do
	:: d_step { state[m] != down -> state[m] = down; leads[m] = 0; forget(m) }
	:: d_step { state[m] == down -> state[m] = asked; seen[m] = receipt }
#ifdef WITHOUT_GATE
	:: d_step { state[m] == down -> state[m] = asked }
#endif
#ifndef HONEST
	/* The members are alike, so they get their old disks in the order of their numbers. */
	:: d_step { m == 0 && rollbacks == 0 && saved.term == 0 -> copy_log(saved, disk[m]); saved.term = disk[m].term }
	:: d_step { state[m] == down && m == rollbacks && rollbacks < ROLLBACKS ->
		copy_log(disk[m], saved); disk[m].term = saved.term; rollbacks++;
		if
		:: rollbacks == ROLLBACKS -> copy_log(saved, blank); saved.term = 0
		:: else
		fi
	}
#endif
	od
}

init {
	atomic {
		byte m;
		for (m : 0 .. MEMBERS - 1) { run Member(m); run Pair(m, (m + 1) % MEMBERS); run Pair(m, (m + 2) % MEMBERS) }
	}
}
