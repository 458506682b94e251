# T4551: a switchover just after a migration left out every publication

State: mended. Harm: refuses good work. Mechanism: subscribers and foreign tables.

**Found by** an independent test that a model ran.

**How it showed.** A migration locked a table with a row filter for over 10 s, and ended just before the seal. The switchover succeeded, and the new primary had no publication.

**Cause.** The lock kept the list from being repeated. The seal found that the twin had the present list, but the opening left out whatever was last heard over 10 s before.

**Fix.** The age counts only after a failover, and before format 5, when the seal may be that of 0.4.0. The seal's own special case for a lock is deleted. It costs nothing.

**Test.** `TestOnlyAFailoverLeavesOutAPublicationForTheAgeOfItsList`.
