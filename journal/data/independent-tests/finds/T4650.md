# T4650 A deployment whose `interval` is over 3 s can never be upgraded
- **Promise:** P11.9, G4. New with 03a1c2e3 (O205).
- **Harm:** refuses good work, for good. Step 3 says "sync points have stopped" while `status` says HEALTHY and they flow. The configuration allows `interval` up to 10s, `init` fixes it, and no flag overrides the check. So no node can be added with 0.5.0 either. No data is harmed.
- **Takes:** `interval: 4s` at the first `init`. No fault. By reading, the same holds for as long as a loaded standby needs over 3 s for a sync point.
- **Cause:** `requireSyncPoints` (internal/role/upgrade/upgrade.go) wants 10 points in 30 s. Its patience should follow from the interval, or begin again at each point.
- **Repeats:** 2 of 2 with 4s (two commands each); 0 of 1 with 1s.
- The script needs support-T4650-rolling.sh, and OLD_BIN unless it is to build c840de6a.
