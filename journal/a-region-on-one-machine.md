# A region's waits on one machine

2027-01-10

**The problem.** On one machine, with files in memory, a replica or a partner answers in 0.1 ms and a flush costs nothing. A commit that waits twice in a row then looks as quick as one that waits once.
The cost to the primary is defined with a round trip of 1 ms and flushes of 0.5 ms, for stock PostgreSQL too. The product must have no hook for that.

## Flushes

| Option | Verdict |
|---|---|
| A preloaded library, as in an earlier trial | Go makes its system calls itself, so the partner's sync needed a line in the product. |
| `strace`, as `fault stall-disk` does | It stops a process at every system call, which would be most of what is measured. Only reasoned. |
| A slow block device or a FUSE folder | They need root, and slow every read and write too. Only reasoned. |
| **A seccomp filter that reports `fsync` and `fdatasync`** | Chosen. The lab's supervisor installs it on itself, so every process inherits it. Other calls pass in the kernel. It needs no privilege, but Linux 5.19. |

The call is held, and then made. So on a real disk the time is added. It has no jitter of its own, and flushes do not queue, which flatters whoever flushes more often at once.

## Round trips

`netem` on loopback would slow every lab on the machine, and a network namespace needs root. So the link's proxy runs a second time, with a further port for each process, and relays datagrams too.
Go's timers round a wait of 0.5 ms up to a whole one in an idle program, so both helpers use `nanosleep`.

A site has one configuration, and an agent shares its server's machine. So connections to a server stay direct, except a replica's. That spares the partner's own connection, which a commit uses only when a datagram is 10 ms late.
**An independent test showed that this can flatter.** Once that connection has been quicker it goes on being so, and commits keep to it: with `--local-rtt 3ms`, one client's mean commit took 2.75 ms. That is open.
It makes figures for asking in turn too good. With the overlap the datagram's answer is usually there first.
The load connects directly too. That makes the ratios harder to meet, since a client's round trip would be added to both sides.
