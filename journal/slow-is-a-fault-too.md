# Slow is a fault too

## The problem

The fault checks killed, paused and cut off, and the primary outlived all that. Then [a standby region that was only slow](bugs/Q76-a-slow-standby-stopped-writes.md) stopped its writes. So we went through everything that the primary
is meant to outlive, and made it slow.

## The faults

| Fault | How the lab makes it | What it leaves out |
|---|---|---|
| A round trip of 1 to 5 s | The link's delay rises in ten steps. A jump would first be a silence, which elects a new leader by itself, and so hides the bug. | Traffic within a site |
| 10% of packets lost, each way | Each lost packet waits for TCP's timeout, which doubles. | The fall in bandwidth, and a partner's datagrams |
| A stalling disk | `strace` delays each sync by 1 to 5 s. | Slow reads |
| A process that stutters | It is frozen for 1 to 5 s, runs for 0.1 s, and is frozen again. | |

## The verdicts

The scenario `stays-writable-when-slow` keeps each fault up for 12 s, at 1,000 transfers a second. It fails if a lease lapses or a transfer fails. This is one full run, after Q76 was mended, on three cores that another lab shared.
No transfer of 289,325 failed, and at most 3.1 s of a lease's 6 were used. The figure is the share of the offered transfers that was acknowledged within those 12 s.

| What is slow | Link | Loss | Disk | Stutter |
|---|---|---|---|---|
| The standby's region | 100% at 2.5 s | 100% | Its member of etcd: 92% at 3.6 s | 100% at 4.3 s |
| The witness | 100% at 4.4 s | 100% | 100% at 1.3 s | 100% at 4.6 s |
| The link between the regions | 93% at 4 s | 100% | | |
| The primary's member of etcd | | | 100% at 2.2 s | 100% at 1.8 s |
| A primary's agent, which is also the other node's partner | | | 86% at 2 s | 100% at 1.6 s |
| All coordinators | | | 100% at 1.5 s | 100% at 5 s |
| The standby's agents, with their spools and the archive's folder | | | 100% at 3.9 s | |
