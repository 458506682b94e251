# U21: The whole machine of a standby's leader can report any digest for its node

2027-01-05

This is open. What follows was worked out from the code; none of it has been built, so it is neither a failed attempt nor a proof that no fix exists.

A node's digest is a hash over its tables' whole checksums, by name. The primary knows only what changed in each interval, and signs short tags of that, which do not add up. So neither it nor the coordinator can check a digest.

- To refuse a digest that changes while no row does would pass the case in `test/known-bugs`, and stop no thief on a node that takes writes.
- The primary's agent could keep every table's whole checksum, take the first ones from its twin, check them against the ledger, follow renames, and sign a digest with each cut. That binds a thief between copies. But a copy, and a
  `repair` that follows the primary, change the digest outside the log, and a thief can ask for a copy. Those would have to be signed too.
- A second, additive checksum for each node could be checked by the coordinator, at 2 KiB for each node and cut. But auditors check the first, so the marker's checksum would have to be defined anew.

The second way seems the smallest that is whole. Until then `verify --deep` finds a false digest once the agent is honest again, and such a thief can alter its node's stored rows in any case.
