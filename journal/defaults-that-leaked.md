# Defaults that leaked, and figures that flattered

2027-01-10

The page on security admitted three leaks that a deployment had unless its operator did more. Two figures said that all was well in a stall. All five were found by reading or by use, and all are mended.

## A connection that verifies nothing

The guide itself had `sslmode=require`, with which whoever answers at the address gets a superuser's login. `doctor` warned only of a connection with no TLS. `init` now refuses any conninfo that can reach another
machine without checking its certificate, fallback hosts included. It asks the driver's parsed settings, and not the text, so URLs and `PGSSLMODE` count. That replaces the warning.

I did not make agents refuse such a conninfo: an upgrade would then stop a running fleet. `doctor` warns there.

## An etcd that agents can write

Agents must write their leases, and another etcd has no rights by node. So any such etcd lets one stolen machine write the role record. `init` asks a member whether it is `tidemark witness`, and refuses
if it is not. The file `etcd-ca.crt` would have been a guess. With `tls.disabled` the operator has given up all roles already, and is not asked again.

## Values in errors

PostgreSQL's messages can quote a value, and viewers and all agents could read them in every process's status, and in etcd's reports of a handoff. The console already redacted them.

| Option | Verdict |
|---|---|
| Redact in the command | A viewer can call the service directly |
| Keep the messages of harmless SQLSTATEs | An application's function can raise any SQLSTATE |
| **Redact in the process that answers, by the caller's certificate, and before a report is stored in etcd** | Chosen. The console's code moved to `internal/redact`. |

My first version left a stuck failover's own error without the message, which `TestARefillDropsNothingIfARowCannotBeStored` caught. The command now asks that node's agent for it. I first took the failure of the agent's duty, which is cleared at each new attempt and so was nearly always empty. The agent now keeps the obstacle itself.
An independent review found two texts that quoted a row without a SQLSTATE: a copy's conflict in a unique index, and the context of a row that failed. The first is B902. The second now stays out of etcd, which has no test of its own.
`TestOnlyAnOperatorsStatusQuotesARow` fails on 62775a52. A hook's output is the operator's own text, and is stored as it is.

## U105: a stall was missing from the p99

`tidemark_published_age_seconds` has one sample for each sync point, and a stall publishes none. Ten seconds of stall in a minute left its p99 under 1 s. The new `tidemark_age_seconds` has a sample for each millisecond.
A ticker would have added wake-ups to an idle coordinator, and would miss the stall that the coordinator's own death causes. So each publication accounts for the time since the marker before, whoever published that.
The price is that a stall is counted when it ends. The gauge shows it meanwhile. The old histogram stays, since names of metrics are never withdrawn.

## "Would lose 0 ms"

With no archive and a standby's server paused, the console said 0 ms where a failover lost 20 s. One Boolean meant both "this node is away" and "it can be refilled", so no archive read as no loss. They are now two facts,
and while a node is away and cannot be refilled the cost counts from the newest sync point.
