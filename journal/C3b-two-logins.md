# C3b: with two logins in hand-written SQL, an abandoned transfer loses a half

2027-01-05

**This is open, and cannot be mended within the three steps of the protocol.**

**How it shows.** A client prepares as one login, commits the home as another, is told of success, and goes away. An agent rolls the prepared part back.

**Why no rule can mend it.** Compare two runs. In the first, one client does that. In the second, a client that keeps every rule prepares and dies, and a stranger with the other login, who has read the
identifier in `pg_prepared_xacts` or guessed it, commits work of his own on the home and decides it. Each server receives the same statements from the same logins in both. The first run needs the part
committed. The second needs it rolled back, or any role could commit half of anybody's transfer ([C14](C14-a-strangers-decision.md)). An agent must do the same in both, and it protects the client that kept the rules.
Nor can either server refuse in time: the participant does not know who will decide, and the home does not know who has prepared, or where.

We weighed, without building them, the ways to make the runs differ.

| Way | Why not |
|---|---|
| Take the clock that the client passes as a password | It is a time within a few hundred microseconds that anybody can read. With several participants only the highest is passed. |
| Hide identifiers from other roles | An identifier need only be unique. `payment-18` follows `payment-17`. |
| Put the login into the identifier, or into `decide()` | That is what the guide's check does already. To enforce it, every client that is right today would have to be refused. |
| Have the home ask all nodes before it commits | Each transfer would need every node of the fleet to answer. |
| Leave the part prepared for a person | Any role could then stop sync points and keep another's rows locked ([misuse](misusing-the-protocol.md)). |

**The way forward.** Use one login, as the Go package and the example insist. A client that must have two can make the home's login a member of the other on the participant, which tells the two runs apart.
