# One test of all shortcuts

Each shortcut for large tables and transactions had tests of its own, and the bugs lay where two of them met. `TestShortcutsAgreeWithPlainSQL`, in `lab/migrate`, plays random
transactions, savepoints and schema changes in a real lab. It compares the standby's rows, its indexes, reads at earlier sync points and a restore with plain SQL on the primary,
and fails if one of eight shortcuts was never taken. A seed takes about half a minute, and `-first-seed` and `-seeds` choose others.

- With the fix of [G14](bugs/G14-a-rolled-back-step-lost-a-migrations-rows.md) taken out, both fixed seeds failed on 18.6. With that of [T302](bugs/T302-apply-kept-a-replaced-function.md) taken out, the first did; the second was not run.
- Random steps alone did not find G14. It takes a change that is rolled back and leaves `pg_class` alone, such as `DROP COLUMN`, so one round has that shape. On 15.20 no test can find it.
- Three of the first sixteen runs found the rest of T302: an index that the primary built in the same transaction.
