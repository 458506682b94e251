# T4651: after going back, 0.4.0 could not restore from this release's dump

State: mended. Harm: no restore. Mechanism: setup, upgrades and removal.

2027-01-11. Found by an independent test of a fix, which a model ran. No release had it.

[O206](O206-a-dumped-check-no-longer-fitted-its-partitions.md)'s fix moved the careful spelling of expressions from the dump to the loader, so that old dumps gain from it too. But 0.4.0's loader relies on the dump.
After step 1 of the upgrade, a base snapshot and the way back, its restore failed at the next `ATTACH PARTITION`. A plain `state IN ('open', 'paid')` on a `varchar` was enough.

Until the catalog has format 5, the dump now has that spelling too. Keeping 0.4.0's own function for that time was the other option, and would have been the same logic twice.

The test is `TestBothReleasesLoadADumpFromBeforeTheFormatRises`.
