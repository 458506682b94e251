# Format 5, and what went with format 3

2027-01-10

**The problem.** The mends that had waited in the history added `tidemark.replaced_lives` and `slot_gap.followed` to version 4.0 of the extension. But c840de6a had been released with that version, and nothing added them to a server
that already had it. Its runbook stopped at the switchover, `doctor` failed, and `upgrade --yes` succeeded without doing anything.

| Option | For | Against |
|---|---|---|
| A version 4.1 under format 4 | 0.3.0 could still upgrade directly | Two kinds of question, about 75 for format 4 and new ones for 4.1. 0.4.0's programs would have no way to see that they must stop. |
| **Format 5, beside format 4 only** | One question, as before. Several mends of losses were switched off beside 0.3.0, and now never are. | 0.3.0 needs two upgrades. |

Only the second was built. Raising the format changes what `Role.Upgraded`, `database.Updated` and `tm_catalog_updated` mean, so every old question had to go at once. Left in, each would have switched a feature of format 4 off for the length of the upgrade.
With them went the gossip (965 lines with its tests), the dumps after changes by hand, the readers' short leases, and the old digest of a copy's pieces. The readers of old archives stay, and a test takes 0.3.0 through 0.4.0 with such a dump.

**What reading the mends against 0.4.0 showed.**

- 0.4.0's library ends a standby's lease for readers each time that the agent waits for a question. The new agent gave that lease once, before it waited. In step 1 of the runbook, a standby without replicas would then have refused all reads.
  The agent now gives it in each round.
- A joining node's record needs the new column. So `init` adds no node until the upgrade has ended, which is simpler than a second way to join.
- A switchover now waits for the twin's word on publications, which 0.4.0's agent never gives. I first left that without a question, since the runbook restarts the standby's agents first. But a failover amid that step turns the order round, and the next switchover stopped writes for a minute ([T4652](bugs/T4652-a-switchover-to-the-former-release.md)).

**What is left.** The extension still has the server's half of the gossip (`node/compared.c`, `hold_replies`, `lease_steer`, `lease_alone`), which tests of one server use. The partner still reads notes without a serial.
