# C204: an inlined function showed the standby's own sequence

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** A SQL function over `pg_sequences` gave NULL on the standby, beside rows with ids up to 500.

**The cause.** Calls of `pg_sequence_last_value` were redirected in the planner's hook, which runs before functions are inlined.

**The fix.** The finished plan is walked too, if it depends on any function of the application's. To forbid the inlining, as for `setval`, would have needed to know which functions reach the view, under any name.

**The cost.** One walk of such a plan, when it is made. It was not timed.

**The test.** `TestAFunctionThatIsInlinedShowsTheSequencesOfThePrimary`.
