# C6: an identifier that was used again committed one half, while the home refused

2027-01-05

**How it showed.** A payment's own key was its identifier, and the payment was sent twice. The second time the home answered `40001`, and an agent
committed the other part.

**The cause.** The agent found the first attempt's decision. Its timestamp was from before the second `PREPARE`, which the agent took for the mistake of a
client that passes no clock, and mended by committing at a new timestamp.

**The fix.** A client that keeps the three steps never causes such a decision, so the agent now takes it for another transaction's, and rolls the part back.
Refusing at `PREPARE` was the first idea. It would need a durable list on each participant, and would miss a second attempt that has another participant.

A client that passes a wrong clock is still served, when there is any sign of it: it gave no clock at all, or it has tried its last step with that timestamp.
One that passes a stale clock to a home that is behind, and then also disappears before its last step, leaves the same traces as a repeated identifier. Its part
used to be committed late, and is now rolled back. One of the two had to lose, and the other has kept the steps.

**Tests.** `TestAnIdentifierThatIsUsedAgainCommitsNothing`, and `TestAClientThatPassesAnOldClockLosesNoPart` for what must stay.

**Cost.** One more column in `tidemark.decisions`, and the case above.

A review confirmed that the trade is real, and found nothing else.
