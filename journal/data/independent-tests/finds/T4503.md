# T4503: a plain rebuild revives a deposed *region* (family of T4500)

(KNOWN.md has an older, unrelated bug of the same id.)

- **Promise:** H16 / P11.3 (a rebuild revives no deposed primary), F6 (an epoch belongs to one cluster), D2, O3, R7 / P10.4 (no command goes on without a silent leader unless the hook `fence` succeeds).
- **Harm:** after a completed failover to west, `rebuild` with no flag and no hook exits 0, and makes east the primary again. East shows 1 of 10 acknowledged payments, takes writes **in the same epoch 2 that west wrote in**, and sync points are published without west's payments. Status is only DEGRADED. It says STALE ETCD once west's true leader returns; one side's writes must then be given up.
- **Takes:** several ordinary faults, all kills and starts. A standby's leader and one of its replicas go down, and are replaced (a node of four servers). A failover follows. Later etcd is lost, and the servers that were down start before west's true leader and its replica do. Shown with one node; by reading, a fleet needs that on every standby node, as when one zone was lost.
- **Cause:** `leaderOf` (`role/rebuild/survey.go`) takes any server out of recovery for its node's leader, so `unheard` (`plan.go`) passes over the node's silent servers, which alone know of the handoff. West's coordinators ran throughout, but are not asked for the role record.
- **Suggested rule:** as T4500: a silent server of a node counts as its possible leader, unless the one that answers is proved to be the last.
- **Counts:** broken 2 of 2. With the former leader left down (`CONTROL=1`) the rebuild is refused, 1 of 1.
- **Script:** `T4503-a-rebuild-revives-a-deposed-region`.
