# T4651 After the way back, 0.4.0 cannot restore from a base snapshot that 0.5.0 took
- **Promise:** P11.9, G4 ("keeps to format 4 until step 3 ... you can go back"), B12. New with 655505ff (O206).
- **Harm:** no restore. After an ordinary `ATTACH PARTITION`, 0.4.0's `restore` fails with 42804, `child table has different definition for check constraint`. The point before the ATTACH restores. By reading: that lasts to the next base snapshot; a refill from it fails in the same way; and a 0.4.0 standby that is copied from a 0.5.0 agent (a rejoin amid step 1) would stop at the ATTACH. 0.5.0's loader should restore those points, so nothing is gone for good.
- **Takes:** no fault. A partitioned table with `CHECK (state IN ('open', 'paid'))` on a varchar, or `month BETWEEN 1 AND 12 AND id > 0` (FORM=between). 0.4.0 handles both by itself. Step 1, a base snapshot, back to 0.4.0, and next month's partition.
- **Cause:** `keepExpressions` left the dump for the loader (internal/schema/verbatim.go), also while the format is 4. 0.4.0's loader relies on the dump having done it.
- **Rule:** until the format is 5, a dump must have the spelling that 0.4.0 writes.
- **Repeats:** 2 of 2 (one for each check); 0 of 1 when it stays on 0.4.0.
- The script needs support-T4650-rolling.sh, and OLD_BIN unless it is to build c840de6a.
