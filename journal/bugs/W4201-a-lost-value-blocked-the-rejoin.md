# W4201: one character in a lost row could block the rejoin of a database without an encoding

State: mended. Harm: stops sync points. Mechanism: rejoins.

**Found by** reading, in an independent test that a model ran.

**How it showed.** In a test of that step alone, on a database in `SQL_ASCII` with a subscription, and a lost value that has U+2028. The step failed, and the agent would have tried it for ever.

**Cause.** `disableSubscriptions` found the tables of the lost rows with `->>`. Go writes that character as an escape, which such a database stores in a `json` value and then refuses to decode.

**Fix.** It takes the tables' ids from the saved history, and parses no JSON.

**Test.** `TestNoLostValueKeepsARejoinFromJudgingTheSubscriptions`, which failed without the fix.
