# Hashing 32 blocks at once

**Problem.** A restore of one table of 20 columns took 10.0 to 10.5 s of CPU for 500,000 rows, and `pg_dump` with `pg_restore` 4.2 to 4.7 (`scripts/audit-speed 20 500000`). By `perf`, about two fifths
was the hashing of ten million elements, and two fifths the server, which stores each row and reads it back. The four cores were 78% busy while loading, and 87% while hashing.

| Option | An element, by `BenchmarkScan`'s CPU time on a busy machine |
|---|---|
| The library's two calls of 16 blocks, and two additions of 2 KiB | 375 to 410 ns |
| All 32 blocks in one kernel, so that eight chains of dependent steps are under way, and not four | 320 to 345 ns |
| That kernel also adds to the table's total and the column's share, so the output is never cleared, stored or read (chosen) | 260 to 270 ns |

The kernel alone gained less than its arithmetic promised: half of the time had been around it. Copies, base snapshots, verifications and the standby's apply use the same code. A processor without AVX-512 gains nothing.

**Not built.** Hashing the archive's rows while they are loaded, and comparing the stored rows by a cheap keyed hash, would fill the idle fifth of the cores. It saves no CPU, and the
checksum would no longer be that of the stored rows themselves. Fewer lanes would change the format and weaken the checksum.
