# T4650: a deployment with a long interval could never be upgraded

State: mended. Harm: refuses good work. Mechanism: setup, upgrades and removal.

2027-01-10. Found by an independent test of the fix, which a model ran. No release had it.

[O205](O205-the-upgrade-went-ahead-during-a-copy.md)'s fix wanted ten sync points within 30 s, and `interval` may be up to 10 s. With 4 s, `upgrade` always said that sync points had stopped.

The patience now begins again at each sync point. The test is `TestSyncPointsMayBeFarApartButMustGoOn`.
