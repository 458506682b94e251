# Checks that passed on what was not there

2027-01-04

**A proof with two statements.** An outside test appended `"statement": FAKE, "Statement": REAL` to a bundle. Go matches keys without regard to
case and kept the real one, Python kept the fake, and `openssl` checked the second line. All three documented checks passed.

We could have searched for repeated keys. But Go also folds `ſ` to `s`, and the list of such differences is open. So a bundle must be, byte
for byte, what we would write for the statement that we read. The price is that a later field must be left out when it is empty.
`verify_shard.py` now checks the signature itself and parses only the signed line. It also compares the names of tables and columns, since one
that the bundle lacked was never hashed.

A wrong guess: we expected the chain of markers to catch a signer who edits the number. The test showed that a proof of the newest sync point has
no chain. The script now asks the standby as well, and otherwise says that the number rests on the signer's word.

**An archive without its end.** `archive check` looked only between the first object and the last, so it passed without the newest 98%, without
a node, without a held point, and on an empty folder. Nothing inside an archive can show that its end is gone, so the check takes the ledger's
head, and waits for the archive to reach it. An allowance of a minute in place of the wait would have passed a young archive with nearly
everything deleted. Without etcd it fails unless it is given `--through`. It still cannot know of a hold whose own object is gone.
