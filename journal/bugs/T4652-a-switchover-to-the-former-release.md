# T4652: a switchover to 0.4.0's agents stopped writes for a minute

State: mended. Harm: stops writes. Mechanism: setup, upgrades and removal.

2027-01-10. Found by an independent test of the fix, which a model ran. No release had it.

The seal waits for the twin's word that it has stored the publications, and 0.4.0's agent never gives that word. I had removed the question about the format there, because the runbook restarts the standby's agents first.
But a handoff amid that step turns the order round. The next switchover passed its dry run, stopped writes for 66 s, and aborted.

The seal now waits only from format 5 on. So the upgrade's own switchover treats publications as 0.4.0 did. The test is `TestASwitchoverGoesToTheFormerReleasesAgents`.
