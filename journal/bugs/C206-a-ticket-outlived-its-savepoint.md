# C206: a ticket outlived its savepoint

State: mended. Harm: wrong answer. Mechanism: commits across nodes.

2027-01-10. Mended.

**Who found it.** An independent test that a model ran.

**How it showed.** A payout had two legs, whose credits were prepared on two nodes. On the home, a function called `tidemark.decide` with a leg's ticket, debited the payer, and caught the failure of a check. The second leg failed, and the home committed. The agents committed both credits, so 300 became 800, with no fault and no error.

**The cause.** The decision remembered only the subtransaction of its first call. Tickets that later calls had added were never taken back.

**The fix.** Each ticket carries the subtransaction that added it, and goes when that aborts. The decision goes with its last ticket. A ticket that a later call repeats keeps its first subtransaction. Refusing a second call under a savepoint was the other option, but a loop with an `EXCEPTION` block is a natural way to write such a payout.

**The cost.** None. A `tidemark.max_loss` that a ticket brought still counts after the ticket has gone, which only makes the reply wait.

**The test.** `TestATicketIsRolledBackWithTheSavepointThatAddedIt`, which failed before the fix.
