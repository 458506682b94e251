# T4800: an error that a function caught made a read wait, and fail

State: mended. Harm: refuses good work. Mechanism: plain reads.

2027-01-11. Found by an independent test of a fix, which a model ran.

The fix of C200 and K202 lets an error that a later catalog might not give wait for the server, and counted every `22P02` as one. With the agent paused, a read at a sync point whose function catches a failed cast waited 10 s and got `40001`.
With `WHEN OTHERS` it waited 10 s for each bad row.

Such an error now waits only before the client's query runs, when it is about a constant. `22003` is treated alike, which mends one form of T4807: a constant that only the widened column can hold.
The cost: a function that meets an enum's new label on a server that is behind fails with `22P02`, as in 0.4.0. A function that catches an unknown name for each row still waits each time while the server is behind.

The test is `TestAnErrorInAValueDoesNotWaitOnAServerThatIsBehind`.
