# K218: a machine that was reverted with its memory, and then restarted, lost a payment unnoticed

State: mended. Harm: loses data. Mechanism: disks, partners and leaders.

2027-01-10. [B400](B400-a-machine-is-taken-back-with-its-memory.md) had left it as an assumption. Found by an independent test that a model ran. Mended from format 5 on.

**How it showed.** A primary's machine is reverted to before a payment that its partner has heard of. It reaches nobody for some seconds, and PostgreSQL then restarts. The new life was admitted, sync points passed the payment, and `status` said healthy.

**The cause.** Only the nonces in shared memory told the second run from the first. After a restart the disk was judged by positions, and the second run's marks had made its log the longer one.

**The mend** lets a position name its log (`extension/src/node/log_checksum.c`). Each note, and each renewal's record in etcd, has a keyed checksum of the log's last page up to its position. A disk that reaches the position with other contents is lacking.
A note carries those 16 bits in place of the lowest ones of its signature, so the datagram, the partner and its file are unchanged.

| Option | Verdict |
|---|---|
| Log how many notes were given, and refuse a disk with fewer than somebody has heard of | The first plan. After an honest crash the last notes are not logged, so each would need a flush. And a second run gives notes too, whenever a client commits or its own agent tries to renew. |
| Count only rounds of the keeper in which the server was heard | The second run cannot raise that count. But it misses a first run of under half a second, as in the script. |
| See whether the position is the end of a commit record | Not every position is one, and under load several in a hundred would fit by chance. |
| Keep the nonces on the disk | Up to 4 bytes of WAL for each commit, and the last ones are still missing after a crash. |
| **A checksum of the page** | Chosen. B400 had rejected a record's CRC because it must be read back, and because the partner overwrote its note. The nonces now prevent that, and a page needs no record's start. |

**The cost.** A note with a new position reads one page from the file system's cache, and takes one more HMAC. In a loop of its own on a busy machine, opening, reading and summing such a page took 3.9 µs of CPU. No run under load was made. A renewal makes one more call of its server.
A signature has 48 bits in place of 64, which a stolen agent could only guess by asking the server. One revert in 65,535 passes by chance. A damaged page under the last commit has a sound disk refused.

**What is left** of B400 stays among the assumptions.

- *The partner is away, and no renewal has followed the lost commit.* Every machine that answers is then as it would be if only the partner had died. Waiting would stop writes whenever one does.
- *A stream that stays open,* because nothing crossed the link between the snapshot and the revert. The agent could ask the partner whenever two marks lie far apart, as they do if the clock has run on.
  That was not built. The lab cannot take back an agent and its sockets, so it could not be tested, and every long stall would then wait for etcd or the partner.

**The test** is `TestAServerThatWasTakenBackIsRefusedThoughItRestartsBeforeItIsFoundOut`, once with only etcd's record and once with only the partner's note.
