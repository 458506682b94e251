# T4551 A switchover just after a migration leaves out every publication
- **Promise:** U1, U3; change-feed.md: "A switchover waits until the standby has each publication as it is when writes stop." A rest of 78f7ceaa's V3801.
- **Harm:** the switchover exits 0, and the new primary has NO publication, also none of those without a row filter. The former primary retires its own, so the definitions must be made again by hand, and every subscriber must copy again (the slot's commits precede the new publication). Only the agent's log says so.
- **Takes:** no fault. A transaction holds ACCESS EXCLUSIVE for over 10 s on a table with a row filter, and ends just before the seal. A `before_seal` hook that waits for open transactions, as PgBouncer's PAUSE does, arranges exactly that. Shown with one table, and with 2,000 entries; at 10 and 80 ms.
- **Cause:** `Told.IsCurrent` (internal/subscribers/told.go) is true if the stored list equals the present one, however old; `forget` runs only if the seal itself meets the lock. `Open` then drops all that is over 10 s old. The next repeat (0.25 to 1 s away) loses the race with the opening.
- **Rule:** after a switchover whose seal has confirmed the list, `Open` must not ask its age (or the seal must).
- **Repeats:** 4 of 4 runs (4 of 7 switchovers); 0 of 4 switchovers with a 5 s migration.
