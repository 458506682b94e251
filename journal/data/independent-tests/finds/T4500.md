# T4500: a rebuild revives a deposed leader, and then locks the true one out

- **Promise:** H16 / P11.3 ("a rebuild revives no deposed primary", "a lost etcd costs only time"), D1, D2, O3. lost-etcd.md: "the command needs every node's leader".
- **Harm:** the deposed leader gets a lease, shows 1 of 10 acknowledged payments with no error, and acknowledges new writes. When the true leader returns, *it* is refused as `old_disk`, with the hint to make it anew from a base backup. The twin stops as `forked`. Two acknowledged histories exist, and one must be given up.
- **Takes:** a leader that was frozen or cut off with one replica, was replaced, and runs on (its agent has logged `deposed`; nobody is deaf, unlike R3101 and K215). Then etcd is lost, and a plain `rebuild` runs while the successor and its partner are down for a moment. No flag, no hook; exit 0 with no warning. The successor's replica answers the rebuild on timeline 2, and the standby has published the payments.
- **Cause:**
  1. `leaderOf` (`role/rebuild/survey.go`) takes any server out of recovery for the node's leader. `unheard` (`plan.go`) then ignores the node's silent servers, and nothing looks at the replicas' timelines or at the life that the twin follows.
  2. The ceiling (head's U) is no bar, since the rival's `Vouched` keeps up with time. `lacksShipped` is skipped after a rebuild.
  3. Only the partner's notes would refuse it, but `doubtWithoutRecord` (`lease/doubt.go`) waits for no silent partner when `o.Leased`, that is, when this life has ever had a lease.
- **Suggested rule:** a rebuild needs a silent server of a node named in `--without` unless the answering leader is proved to be the last; and a life that has been told `deposed` should record that on its disk.
- **Counts:** broken 3 of 3. With the partner running (`CONTROL=1`) held 3 of 3 (one by a first draft).
- **Script:** `T4500-a-rebuild-revives-a-deposed-leader`. Not tried: the same on the standby's side, where the silent successor alone knows of a failover.
