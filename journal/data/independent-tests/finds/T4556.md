# T4556 On PostgreSQL 18, a subscriber of a left-out publication confirms commits that it never got
- **Promise:** U3, L10. `subscribers.Open` may leave a publication out because "a subscriber that asks for it then fails". On 18 it does not.
- **Harm:** after a switchover the manual's CREATE SUBSCRIPTION succeeds with one WARNING. The subscription then runs with no error, gets no row, and moves `reports_2` past the payments. On 15 it fails. Modest: the warning and the agent's log do tell, and pgoutput's leniency is PostgreSQL's own.
- **Takes:** 18, `slots`, a switchover, and any left-out publication. Shown: one that also names a table in an excluded schema. T4551 leaves out all of them (not run together).
- **Cause:** `require_publications` (extension/src/decode/retired.c) restores the error only for a retired name.
- **Rule:** on a slot that Tidemark made, any missing publication is an error. And let the switchover name what it left out.
- **Repeats:** 2 of 2; 0 of 1 without that table; 0 of 1 on 15.
