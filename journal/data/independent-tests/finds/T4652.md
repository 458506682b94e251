# T4652 A switchover from 0.5.0's agents to 0.4.0's stops writes for a minute, and is aborted
- **Promise:** G4, G6; upgrade.md: "old and new processes work together". New with af255bf4.
- **Harm:** stops writes. The dry run passes. Then all writes stop until the deadline (66 s measured), and the abort blames "commits in flight". Nothing is lost. The database needs no publication.
- **Takes:** a handoff amid step 1, after the standby's agents and before the primary's, and then the switchover back. The script uses a switchover for the first; the runbook's "The primary is lost: fail over, rejoin" leaves the same mixture. By reading, one node whose twin's agent is old is enough.
- **Cause:** af255bf4 removed `if !role.Upgraded()` from `awaitPublications` (internal/role/promote/acknowledge.go) as a question about format 4. But `publications_stored` came with 78f7ceaa, AFTER c840de6a, whose agents never send it. The check must stay, as one about format 5 (and the changelog's line then needs "(format 5)"), or the twin must say whether it reports.
- **Repeats:** 2 of 2 (exit 4 once; exit 10 once, the abort being slow on a crowded machine); 0 of 1 once east has the new agents, with a gap of 3 s.
- The script needs support-T4650-rolling.sh, and OLD_BIN unless it is to build c840de6a.
