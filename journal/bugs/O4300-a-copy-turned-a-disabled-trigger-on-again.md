# O4300: a copy turned a deferrable constraint's disabled trigger on again

State: mended. Harm: wrong answer. Mechanism: the schema as a dump.

2027-01-10. Mended, from format 5 on.

**Found by** an independent test that a model ran, which saw it once and left it as a lead. It repeats every time.

**The cause.** `DISABLE TRIGGER ALL` also turns off the trigger that checks a deferrable unique or exclusion constraint. No dump says so, and the fingerprint left out internal triggers.

**The fix.** A note on the constraint's step sets the trigger's state, and the fingerprint counts each such trigger that is switched.

**The lead's other half.** We stored a duplicate while the trigger was off. Sync points went on, and a restore had both rows. A new copy stopped, named the key, and went on once the duplicate was deleted. That is a clean refusal of an index that the primary could not rebuild either.

**The test** is `TestACopyKeepsTheNamesAndTheStatesOfConstraintsTriggers`.
