# O205: the upgrade went ahead during a member's copy

State: mended. Harm: wrong answer. Mechanism: setup, upgrades and removal.

2027-01-10. Found by an independent test that a model ran, on c840de6a.

`tidemark upgrade --yes` raised the format, from which there is no way back, while `status` said COPYING. The runbook says that it refuses. No harm to data was seen.

**The cause.** It knew a copy only by the role record, which lists nodes that were added. A member's copy or refill is not in etcd.

**The fix.** It now demands ten new sync points, each within 30 s. Asking each standby for `tidemark.copy` and `tidemark.restore` was the other option, but that is a list of cases, and a sync point needs every member whatever the case.

**What it cost.** The command takes up to two seconds longer on an idle fleet. A copy that is asked for in the seconds after the check still passes.

The test is `TestTheFormatDoesNotRiseWhileAMemberIsCopied`. The original script starts from 0.3.0, which no longer upgrades directly, and was not run again.
