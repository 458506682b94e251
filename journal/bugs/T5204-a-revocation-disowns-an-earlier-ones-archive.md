# T5204: a revocation at a rebuilt desk disowns what an earlier one vouched for (a lead of t-ops)

**Open.** No fix has been tried. Found by a model's independent test of the fixes to the operator's tools. The cause is from reading the code.

Promise: E3, A1, H11. Not caused by these commits, by reading.

Harm: every command exits with 0, and a held point is then refused with `archive_damaged`. `certs vouch` may cure it (not run), but would also trust whatever the stolen key has signed since.

Trigger: tls.dir is made again without revoked.blocks, a second agent is revoked, and the files are copied as the runbook says. The hint for a missing file does say to copy `revoked.*`.

Cause: `requireSharedFiles` (internal/identity/authority.go) does not ask for that file, and `AddVouched` starts a new one.

**The test** is `test/known-bugs/T5204-a-revocation-disowns-an-earlier-ones-archive`, which is expected to fail.
