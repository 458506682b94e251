# T4601: a publication that was created on a standby sends changes that nobody made

2027-01-09. Open; no fix has been tried yet.

**Found by** the work on [T4102](T4102-a-dropped-partition-empties-the-subscribers.md), as what its fix leaves.

**How it shows.** An operator creates a publication on a standby. When a small table is dropped, the subscriber deletes its rows. By the code, a large rewrite is also sent as a truncation, and one truncation of several tables as several.

**The cause.** Only a step down retires every publication. Retiring these too would hit an operator who creates them ahead of a handoff. A fix could have `pgoutput` refuse a transaction that the standby applied.

**The test** is `test/known-bugs/T4601-a-standbys-own-publication-deletes-rows`.
