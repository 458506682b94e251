# Has etcd gone back?

**The problem.** That was decided in eight places: a server's check of its own pins, the coordinator, a handoff's plan, its driver, a node that opens, a lapsed lease, `status` and `rebuild`. Each compared its own choice of records, in its own words,
and four rules said how many claims were enough. `status` and `rebuild` had drifted apart: one ignored an agent whose server was silent or had a new disk, and the other did not.

| Option | Verdict |
|---|---|
| One rule for all | Any one word would let a stolen machine block a failover. A majority would miss the one node that knows. |
| One service that is asked | It would be one more process that can be down or stale. |
| **One pure function, with the rule as an argument** | Chosen: `stale.Judge`. Callers still gather for themselves, since their logins and their patience differ. |

The fourth rule, that every node of the standby must confirm before lapsed leases resume, stays in `internal/lease`. It takes each server's claim from `stale.Judge`, but it is about silence, which is no claim.
A rebuild's choice of whether to found etcd anew also stays where it was, since it compares the members with each other.

**The tests.** Transcripts in `internal/stale/testdata`, and 5,000 seeded histories with witnesses that lag at random and one thief. Those check that nobody honest contradicts a sound etcd, that no handoff passes over sync points or writes unasked,
and that one node blocks neither a failover nor an opening. They found no fault in the old rules.

**What changed for users.** The messages of `stale_etcd` are now the same everywhere, and `status` counts an agent whose server is silent. Nothing was measured: the function runs only where the comparisons did.
