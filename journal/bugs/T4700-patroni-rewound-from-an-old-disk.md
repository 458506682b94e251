# T4700: Patroni ran pg_rewind on the only good replica, from a leader with an old disk

State: mended. Harm: loses data. Mechanism: disks, partners and leaders.

2027-01-10. Suspected by an independent test that a model ran, and then tried with Patroni 3.0.2.

**How it showed.** A leader comes back with an old disk, Patroni promotes it, and Tidemark refuses it. `status` also warned "Start or resume a replica". When the replica was restarted, Patroni ran `pg_rewind` on it
in 2 of 2 runs in which it was segments ahead. The rewind failed both times, only because the old disk's crash recovery had put the fork where the replica has no record. The replica then stayed down. No loss was shown.

**The cause.** Patroni's role has `tidemark.announce_fence = off`, so that it can rewind from a sound successor that has no lease yet. So it took a refused disk for a source too.

**The mend.** The agent tells a primary's server that it is refused as `old_disk`, and the server then passes for a replica to that role too. `status` says to promote the replica.

**What is left.** A replica that restarts before the agent has judged the disk is not protected.

**The tests** are `TestNoFailoverToolTakesAnOldDiskForASourceOfARewind` and `TestNobodyIsToldToRestartTheReplicaOfAnOldDisk`.
