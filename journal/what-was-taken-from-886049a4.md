# What was taken from 886049a4

2027-01-09. That commit failed CI, and never landed. Only its tree survived, which is the commit "Recover the work of 886049a4". Picking its fixes out of 900 changed files would have been longer than taking its features out, which the next commit does.

**Taken.**

- The fixes of K5d, N110, N98 and Y5d, the narrowing of N99b and U1c, a rewind that gave up sync points, `recover-key` reviving a stolen key, a resolver's race, and a standby that missed a removal.
- The fixes for PostgreSQL 16 to 18: roles and memberships, named `NOT NULL` constraints, publications, and the search path of an index's build.
- The run of the extension's tests on 18, the golden files of format 2, the reorganised manual, and the journal.
- Its open bugs: U1c, P16, P16b, P18, P18b, P18c, D46 and Y5e.

Some of these store new things, which [format 3](format-3.md) covers.

**Left in the history,** with their journal entries kept here: [twins of different major versions](major-upgrade.md) and failover slots, virtual generated columns, look-ups by temporal keys,
the configuration's `defaults`, [the console's search](searching-in-the-console.md), [the bad hour across machines](the-bad-hour-on-real-machines.md), and the gossip's shorter hold on replies.
Twins of different versions are now [refused](bugs/P18c-twins-of-different-versions.md).

**Its three failing seeds** of the outside check, as that work explained them. They were not run again. In one a member of etcd panicked on a disk that gave errors. In one a rejoin copied a node needlessly, which is Y5e.
In one the check took a correct refusal of an instant for a fault. None lost data, gave wrong rows or had two writers.
