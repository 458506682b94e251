# Folders in one order

**The problem.** The C had circles of 21 and 24 files, and one header of 387 lines served 23 files. In Go, a row and a failover each crossed three top folders that were named for topics.

**What was done.** A script moved the Go packages under `primary`, `standby` and `archive`, by who runs them, and the C into fourteen folders. About forty functions changed file so that no call runs upwards.
A second script then sorted each declaration into the header of the folder that defines it, by the symbols of the compiled files. The largest circle left is six files, inside one folder.

| Choice | Other option | Why |
|---|---|---|
| One header for each folder | One for each file | There would be over a hundred, most with two lines. The includes now show which folders a file uses. |
| The test reads compiled symbols, and includes | Only includes | A function can be declared in a lower header than the file that defines it. That was how the old circles hid. |
| The order stands in the architecture, and the test reads it there | A list in the test | The document cannot go stale. |
| One table of all hooks in `tidemark.c` | Each part starts its own sub-parts | Their order decides behaviour, and it was spread over six files. |

The move had carried each source file's includes along with its functions. About a hundred of those were needless, and were removed. The extension still compiles against PostgreSQL 18's headers.
