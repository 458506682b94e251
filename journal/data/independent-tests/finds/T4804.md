# T4804 dblink still splits a transfer if the home commits first (K208 is not wholly mended)
- **Promise:** S1; applications.md, another node "refuses its write with 0A000, unless the caller cannot write". It is not among the rests that K208's report lists.
- **Harm:** sync points hold the debit without the credit, and the client gets no error.
- **Takes:** plain use. `BEGIN; dblink_exec('BEGIN'); UPDATE debit; dblink_exec('UPDATE credit'); COMMIT; SELECT dblink_exec('COMMIT')`.
- **Cause:** `tm_dblink_on_transaction` (`admit/dblink.c`) looks for the comment only on the statement that commits. The write had it, but only a cursor's is remembered.
- **A rule:** remember the comment of any statement that writes, until that transaction ends. Better, refuse that write at once outside a later PREPARE: a refusal of the last COMMIT comes after the home's, and leaves the debit alone for good. So this needs a decision, or a line in the manual.
- **Counts:** broken 2 of 2 (12 of 51, and 11 of 77 sync points). `CONTROL=1` (the other node commits first) gave 0A000 and held 1 of 1.
