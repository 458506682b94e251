# A rejoin hashes in spans

2027-01-10

A rejoin reads every row, since the log alone proves nothing. It gave each table to one server process and four hashers, so a node with one large table used a few cores whatever it had. And the command gave up after ten minutes,
where a node of 670 GB was put at an hour and a half.

- **Tables are now read in spans of 2,048 pages,** on `copy_workers` connections, with hashers for all cores. More connections would need more of the server's reserve, and a row takes several times as long to hash as to read.
- The spans share no snapshot, since nothing can write. But `VACUUM FULL` moves rows between them. So a table that differs, and has another file by then, is read again and not given up. That case has no test.
- **The default deadline grows with the largest node,** by 100 s a GB. No deadline at all would hang a script on a node that is down. A node that wants `--discard-unreported` is still named after ten minutes.
