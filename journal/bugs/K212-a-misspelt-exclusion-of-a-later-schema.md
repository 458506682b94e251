# K212: a misspelt exclusion of a schema that did not exist yet

State: mended. Harm: leak. Mechanism: setup, upgrades and removal.

2027-01-10. It was left over from Q77, and an independent test that a model ran then showed it on c840de6a.

The file had `exclude_schemas: [card_valut]`. A later migration made `card_vault`, and its rows went to the standby and the archive. Neither `init` nor `doctor` said anything.

**The cause.** `init` let an unknown name pass if the servers had no other schema that it could have meant. But the schema that it means need not exist yet either.

**The fix.** The first `init`, and `doctor` before it, refuse every excluded name that no server has. The operator then writes the name a second time, in `CREATE SCHEMA`, or runs the migration first.
Comparing each later `CREATE SCHEMA` with the list by similarity was the other option. It would guess, and refuse good migrations.

**What it cost.** One more step before `init`. A name that is misspelt in the same way in both places still passes, and so does the list of a deployment that is running already.

The test is `TestANameThatMissesItsSchemaIsFound`, whose row for this case used to expect no objection.
Two scripts excluded a schema that they made later, and now make it first: T2112, and E6 in [a copy](../data/cases/E6-copy-destroys-excluded-data).
