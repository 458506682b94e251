# T4605: the Go package dropped the warning that comes with a retry's error

State: mended. Harm: wrong answer. Mechanism: clients and poolers.

**Found by** an independent test that a model ran.

**How it showed.** While `max_loss` was suspended, a retry met its first attempt's row. It got `23505` with `Unprotected` false, as if that row were safe.

**Cause.** The package looked for `TM002` only in the home's last round trip, and only after a success.

**Fix.** The warning counts from any node, at any time of the last attempt, and whatever the outcome. It costs nothing.

**Test.** `TestTheWarningOfASuspensionComesWithAnErrorAndFromAnyNode`.
