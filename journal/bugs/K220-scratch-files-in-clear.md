# K220: large transactions lay in `TMPDIR` in clear

State: mended. Harm: leak. Mechanism: keys and access.

2027-01-10. The manual admitted it for the feed, and a model's review of the documents listed it as a bug.

The feed decrypts the archive, and put a transaction that did not fit in memory into a temporary file as it was. The file had no name, but its blocks stay on the disk. Looking for the same mistake found it in `restore --at`,
for the commits after the last sync point, and in a refill's long rows.

**The fix.** All three now use `internal/scratch`, which encrypts with AES in counter mode, under a random key for each file that is never stored. They read at any offset, which rules out the archive's own stream format.
The files are not authenticated: whoever can write to an unnamed file of this process can also read its memory. A restore's other file holds only hashes, and is left as it is.

**What it cost.** Writing a file and reading it back in pieces of 4 KiB runs at 660 to 740 MB a second on one core of a busy machine, by `BenchmarkWriteAndRead`.

The tests are `TestALargeTransactionWaitsOnDiskEncrypted`, and the package's own.
