# A status that does not guess

4 January 2027.

`status` follows the stream to the first stage that is behind, and each stage had one likely cause written in as a fact. Outside tests
found four of them wrong. We went through every hint, and either gave the report the evidence or took the claim out.

| It said | When really | Now |
|---|---|---|
| Check that an agent can reach etcd | The lease was refused for a setting | The keeper's stall, the lock that the renewal waits for, or the renewal's own error |
| Check the link | The decoder failed | The primary's agent reports the error that ended its last stream |
| Promote its replica | The server was full | An error from the server means that it is up: `no_connections`, `login_refused` |
| A backlog clears by itself | A function looped on the standby | `long_statement`, with the process and what it waits for |
| A commit is in flight; check the disk | Not seen, but a hung marker looks the same | The extension names the worker or the commit, and its wait |

Where nothing is known, it says so and adds the agents' last error. We first meant to give each part of the agent a field for its failure.
Every part already logs its failures, so a handler on the logger keeps the newest, and parts that are written later need do nothing. An
error older than 35 s is left out, since one that goes on is logged again every 30 s.

While writing the test we saw that a server which answers only with an error would have counted towards "primary lost", and so
towards a failover. It no longer does.
