# N60b: a failover gives out again the lost values of a young sequence that only a function names

2027-01-05. This bug is open.

**How it shows.** A function makes receipt numbers from a new sequence. The primary gives out 5,000 that never reach the standby, and is lost. After the failover the new primary gives out
`R-2049` a second time. No value in the data repeats. `ALTER SEQUENCE ... OWNED BY` a `bigint` column prevents it.

**The cause.** Since [N60](N60-gap-spoiled-formatted-numbers.md) such a sequence is taken to fill a `smallint`, so it skips only a sixteenth of 32,767, or of its own value if that is more.

**No fix has been tried yet.** A wider guess brings N60 back. A failover's plan could name each sequence whose gap is cut short by a guess, and ask for consent or for a gap.
