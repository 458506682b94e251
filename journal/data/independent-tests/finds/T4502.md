# T4502: a switchover under way holds back the automatic failover for a minute

**In the repository this bug is T4507: the id T4502 is taken by an older one.**

- **Promise:** R3 / P10.8 (about 8 s, or `status` says why not), L9. A delay and a misleading cause; no data is lost.
- **Harm:** the primary's region is lost during a switchover. Nothing takes writes for 65 s, until that switchover's deadline aborts it. `status` says `uninspected`, "It begins once that is done", though no inspection runs or can run.
- **Takes:** the automatic failover on, and the loss between a switchover's announcement and its end. The script's 3 s `before_seal` only widens that window.
- **Cause:** `startStandbyPhase` (`agent/duty.go`) runs the Inspector only in the phase `Open`. `uninspected` (`role/handoff/automatic_rules.go`) wants findings of the head, which moves while `Draining`. The machine itself allows "revoke" from `Announced` and `Sealing`.
- **Counts:** 65 s in 2 of 2 (one with 2 nodes). With no switchover (`CONTROL=1`) 10 s, 1 of 1.
- **Script:** `T4502-a-switchover-holds-back-the-automatic-failover`.
