# The journal

One file for each design decision: what the problem was and how we knew, what we tried, with its numbers, and why we chose as
we did. Wrong guesses stay in. An option that was only reasoned about says so.

The entries are records of their day. [docs/architecture.md](../docs/architecture.md) says how things stand now.
