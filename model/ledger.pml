/*
 * The coordinator's appends to the ledger: internal/syncpoint/coordinator/publisher.go and Store.Append.
 *
 * A request carries the markers that were not known to be published when it was sent. It may arrive at any time, more than once or
 * never, and so may its answer. Another coordinator may be elected, and etcd may be restored from a snapshot of the same term.
 * Each WITHOUT_ switch takes one rule away.
 */
#define LAST 5

/* etcd: the head, and whose marker has each number. */
#define OURS 1
#define RIVAL 2
byte head, ledger[LAST + 1];
bool deposed, restored;

/* The publisher. The request that ends with marker n begins with first[n]. */
byte proposed, announced, first[LAST + 1];
bool succeeded[LAST + 1];

inline publish(n) {
	do
	:: head < n -> head++; assert(ledger[head] == 0 && (head == 1 || ledger[head - 1] == OURS)); ledger[head] = OURS
	:: else -> break
	od
}

active [LAST] proctype request()
{
	byte n = _pid + 1;
end:	do
	:: d_step { proposed == n - 1 ->
		proposed = n;
#ifdef WITHOUT_CARRYING
		first[n] = n
#else
		first[n] = announced + 1
#endif
	   }
	:: d_step { proposed >= n ->
		if
#ifdef WITHOUT_AUTHORITY
		:: head < n && head + 1 >= first[n] -> publish(n)
#elif defined(WITHOUT_LOWEST_HEAD)
		:: !deposed && head < n -> head = (head + 1 < first[n] -> first[n] - 1 : head); publish(n)
#elif defined(WITHOUT_HIGHEST_HEAD)
		:: !deposed && head + 1 >= first[n] -> head = (head > n -> n : head); publish(n)
#else
		:: !deposed && head < n && head + 1 >= first[n] -> publish(n)
#endif
		:: else
		fi;
		succeeded[n] = succeeded[n] || ledger[n] == OURS;
		/* The publisher stops at a refusal, so the order of arrival must never cause one. */
		assert(ledger[n] == OURS || deposed || restored);
		assert(head >= announced || restored)
	   }
	:: d_step { succeeded[n] && announced < n -> announced = n; assert(ledger[n] == OURS || restored) }
	od
}

active proctype mishaps()
{
end:	do
	:: deposed = true
	:: d_step { deposed && head < LAST -> head++; ledger[head] = RIVAL }
	:: d_step { head > 0 -> ledger[head] = 0; head--; restored = true }
	od
}
