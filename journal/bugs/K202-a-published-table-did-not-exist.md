# K202: a table of a published sync point did not exist

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** A fifth to a half of the reads just after a sync point was listed got `42P01` for a table that it had created. With the coordinators lost, that lasted. Early in a copy, reads got `42P01` or `3F000` in place of `55000`.

**The cause.** The batch was still prepared ([C207](C207-the-standby-lacked-a-published-point.md)), and a statement waited only after its names had been looked up. A replica had the same fault.

**The fix.** `past/unknown.c`. An error that a later catalog might not give makes up for the wait while it is being raised. It stands if the server was current, and else becomes `40001`, or `55000` during a copy.

| Option | Verdict |
|---|---|
| Wait before parsing | PostgreSQL has no hook there. |
| `40001` for any such error while a batch is prepared | A replica never knows without asking. A table that truly does not exist would be retried for ever. |
| Rewrite the error in `emit_log_hook` or at the socket | Neither sees an error that PL/pgSQL catches, and the first depends on `log_min_messages`. |

**The cost.** On a replica or the standby, such an error comes as late as a read would. A server that cannot be read gives `40001` after 10 s in its place.

**The tests.** `TestAReplicaAnswersByTheCatalogOfEveryCommitFromBeforeTheRead`, `TestAStandbysLeaderIsNotReadWithoutABatchThatIsPublishedAndStillPrepared` and `TestANodeThatIsBeingCopiedDoesNotDenyATable`.
