# T4700 (open): Patroni runs pg_rewind on the only good replica, from a leader with an old disk
Restart the replica (status says "Start or resume a replica") while it is WAL segments ahead of the refused leader. Patroni 3.0.2 ran pg_rewind in 2 of 2; it failed both times only because
the fork was no record boundary on the replica, and the replica stayed down. No loss shown. Cause: its role has announce_fence=off, so a refused disk passes for a source.
A mend is written but UNTESTED (only the C has compiled, on 15): the last commit of branch rebuild-T4700. It predates the new disk verdict in internal/lease. Script: T4700-patroni-rewinds-the-good-replica (run with ttl 60 in patroni.sh).
