# Faults in pairs, and an operator who knows nothing

2027-01-05

**The problem.** The random check had played about 2,000 faults without a wrong answer. Outside tests then found, by hand, a failover
that could go neither forward nor back, and a `status` that led an operator to lose 9,873 transactions. The check could have seen neither.
Each of its faults also checked its own outcome, so most of them first waited for a healthy lab: 22 kinds were never drawn on top
of another. And each fault knew its own remedy. It ran `failover` because it had just killed the region, and never asked `status`.

## Options

**Take the wait out of the existing faults.** We read them, and did not try it. A fault such as "a standby loses its disk" asserts that only
that node is copied again, which is false as soon as a second fault costs another node its copy. Those assertions are worth keeping, so
the scenario `random` stays as it was.

**Write a remedy for each pair.** Seventeen harms make 153 pairs, and twice as many in order. The remedies would also be ours, and not the
ones that Tidemark tells its users.

**Separate the harm from the remedy.** This is `random-pairs`. A harm expects nothing. After the machines are back, one operator reads
`status`, runs the first command that it quotes, and gives consent only when a refusal asks for it. The test of "every state has a way out"
and the test of "`status` names it" become the same test. The cost is that hints are now an interface: one that quotes a command
must quote all of it.

## What it found

| Pair | What went wrong | Mended by |
|---|---|---|
| A partition, and a primary's old disk, after an earlier failover | `status` quoted `tidemark failover`, and that was refused for ever as a repeat of the earlier one | Every hint names the side with `--to`, and a fenced node is not "well" |
| A primary's empty disk, and a held apply | The verdict was "stalled", and the refusal advised mending the link | The verdict "fenced" |
| A restored etcd, with anything | For about 100 ms after `rebuild`, one node of the primary accepted the old epoch while another had the new one | `rebuild` ends every lease first |

The last one took 210 faults to show three times. The rebuild's own scenarios had passed: a probe must fall into the window.
An aborted switchover also gives the same primary a new epoch, node by node, if it is aborted before the nodes have drained. We have not
seen a probe fall into that window, and have not closed it. Both sides are never writable in it.

## Judging `status`

The oracle knows what was true from two sources that do not depend on Tidemark: the clients' acknowledgements, and the lab's own record of
what it killed. It calls an answer wrong only if it was wrong for the whole time that the command ran, and "unknown" is never wrong.

That rule failed within half an hour of being written. `status` called a primary lost as soon as it had missed some renewals, during a
partition of 4 s through which it went on committing under its lease. We changed `status` and not the rule: it now waits out a whole
lease, so the first answer after a loss takes up to 6 s.

## Wrong guesses

- We excused every failover with `--accept-loss` from the rule for the secured watermark. Most failovers of the check leave a living
  primary and so need that flag, which switched the rule off where it was tried most. A review
  tightened it.
- The operator first read only a refusal's hint. `rejoin` had put its way out into the detail, so the operator repeated the command without end.
