# Telling the partner by a datagram

2027-01-08

**The problem.** [The partner's exchange](a-second-machine-hears-of-every-commit.md) added 0.66 ms to the median commit, where 0.5 is allowed, and a fifth to two fifths to the primary's CPU.

**The profile.** At 600 transfers a second, the backend that serves the partner took 0.09 of a core, or about 130 µs an exchange. The kernel had 55% of that, mostly for sleeping and waking; starting and ending a
transaction 26%; and OpenSSL's HMAC 8%. At 1,250 a second, a server switched context 5.1 times a transfer, against 2.0 at d7e65c0c. So the cause is the chain of four processes, and no one function.

**The options.**

| Option | Verdict |
|---|---|
| Wake only the commits that an answer covers | Not built. It helps only where several wait, and the median is missed at a rate where one does. |
| A least gap between exchanges | Not built. It buys CPU with latency, and both are missed. |
| Stay inside one call, and stream questions | Not built. It saves a third of that backend's CPU, and no wake-up. |
| A TCP connection from each backend | Not built. It passes any firewall, but each of hundreds of backends would connect again to each new partner. |
| A datagram from the committing backend | Taken. It wakes two processes. Switches fell to 3.4 a transfer. |

The connection stays. It carries the commits whose datagram has no answer within 10 ms, and all of them where a firewall drops UDP. Only it can tell the partner of a new life, so a late datagram cannot replace a newer note.

**What it gains by itself.** `pgbench` inserted single rows in one lab, with the way chosen for each session by a temporary switch, in turns of 2 s. The four cores were shared, at a load average of 150,
so the times are mostly waits for a core. Only the ratios mean anything.

| Commits a second | Way | Median (µs) | The server's CPU (µs a commit) | The partner's |
|---|---|---|---|---|
| 2,000 | nobody hears | 266, 267, 236 | 163, 162, 163 | 39, 33, 38 |
| | the connection | 1,438, 1,201, 734 | 240, 252, 270 | 66, 62, 69 |
| | a datagram | 572, 644, 503 | 186, 235, 166 | 63, 77, 65 |
| 6,000 | nobody hears | 152, 249, 348 | 73, 97, 95 | 9, 12, 11 |
| | the connection | 1,024, 1,067, 1,574 | 171, 165, 149 | 29, 29, 24 |
| | a datagram | 634, 917, 1,315 | 110, 138, 141 | 28, 33, 34 |

The gain shrinks as the rate rises, since one exchange then serves several commits, and a datagram never does.

**The first version** showed no clear gain in three alternating runs of two builds: 491, 895 and 442 µs against 649, 622 and 467 at 2,000 a second, and it lost two runs of three at 6,000. Two things changed after that.
Its two HMACs took 20 µs a commit, and are now one SHA-256 each over a key and a text of fixed length. And the partner read through Go's poller; with that, the median in the test above was 662, 815 and 537 µs.
It now has a thread in a blocking read. That difference is within the noise.

## An independent review

Both MACs are the library's HMAC again. A hash of a key and a text stops being sound as soon as somebody adds a text of another length. In a loop one took 3 µs, and a commit makes two. The table was not measured again.

By reading: a replayed question cannot take a note back, an answer fits only its nonce, and a stolen partner has no key but its own line's, and cannot sign a note. The test with a port where nobody listens passes.
