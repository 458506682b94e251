# One verdict on a disk

2027-01-10.

**The problem.** An admission, a rejoin, the way back, a removal and a rebuild each trust a primary's disk, and each asked its own subset of about ten checks. An empty string meant both "whole" and "nothing shows otherwise".
A model's review of the design said that this had bred R101, R103 and R104, and found [K205](bugs/K205-a-rejoin-passes-over-a-silent-replica.md) by comparing two of the subsets.

**The design.** `internal/lease/evidence.go` gathers, and decides nothing. `verdict.go` and `doubt.go` do no I/O, and give whole, lacking or unknown. The zero value is unknown.
`JudgeDisk` is the only way in: `Lacks`, `FormerPrimaryLacks` and the single checks are gone, so no caller can pick among them. What is left to a caller is what to do with an unknown disk.

| Caller | An unknown disk |
|---|---|
| An admission | Waits, unless `unfence` has named it |
| A rejoin | Waits for one who is silent. Otherwise, or with `--discard-unreported`, it counts as lacking. |
| The way back | Waits for one who is silent, and otherwise counts as lacking |
| A removal | Is refused |
| A rebuild | Keeps etcd's records, and leaves it to the admission that follows |

Lacking is final, so the gathering stops at the first such finding, and a refused server that keeps trying asks no other machine.

**What the merging changed,** besides K205:

- A partner that was not asked gave no doubt. It now counts as silent. That was reachable: after a rebuild only the own region was asked, also if the disk named a partner in the other one.
- A rejoin and the way back also compare the system identifier and the timeline.
- A removal asks the partners about a life that was admitted as a standby.

| Option | Verdict |
|---|---|
| Pass the verdict to `store.Replace` | `store` lies below `lease`, and a standby's leader has no verdict. `Admit` is its only caller. |
| Judge each stream by it too | A stream is of an admitted life that still runs. Only the server can tell whether that was taken back, and it is asked. |
| Ask everybody first, and then judge | Simpler, but an agent with an old disk would ask its partners and replicas at every retry. |

**The test.** `TestTheVerdictOnADiskInEveryStory` goes through 600 combinations of what became of the disk, its machine, etcd, the partner and a replica. It knows from the story whether a commit is missing.
A sound disk is never lacking, and is whole once all who could know have answered. A disk that lacks the commit is whole in exactly the stories that the test lists, which are those of the manual's assumptions.
The test builds the evidence itself, so the gathering is tested only by the labs in the same folder.

## `unfence` took disks that it had not named

Found by a model's reading. Run for a lapse, `unfence` also accepted every disk for which nobody could vouch, and its plan had only a general sentence. It now judges each leader first, names each unknown disk with the reason,
and takes no other. One that becomes unknown after the plan is refused, and the next run names it. `TestASoundDiskWaitsForItsPartnerOnlyIfItsMachineHasRestarted` checks the plan with and without such a disk.
