# A drill that can be repeated

2027-01-08

**Problem.** A drill runs unattended, so it must destroy what the last one restored, and must never destroy anything else.

| Option | Verdict |
|---|---|
| Open the target as `restore` does, and replace it if a mark says that a drill filled it | In a disaster, last night's drill is just what somebody would start to use. The next one would erase it. |
| Empty the target at the end | Nobody can look at the result, and a drill that is killed still leaves tables. |
| **Leave it fenced and readable** | Nothing of value can get there. The next drill replaces it as a refill does. |

A member with an empty disk looks like any empty server, and an address can be spelled in many ways. So the first drill on a target also asks the members for their system identifiers and start times. The test reaches one through a relay.

**Wrong guesses.** The first version just stopped before the last step of a restore, and its target could not be read. It also let `restore` take over a drill's target, which needed a second check under the term. `restore` now refuses one.

The record is flat JSON and not a proof's three lines, so that what `--json` prints is the very thing that can be checked.
