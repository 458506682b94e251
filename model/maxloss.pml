/*
 * A commit with tidemark.max_loss = 0, and a failover whose old primary runs on, and hears of everything late or never.
 * No acknowledged commit may be lost unless an operator accepts a loss. internal/maxloss/teller.go has the rules, and handoff.pml
 * shows that the standby can reach the watermark. Each WITHOUT_ switch takes one rule away.
 */
#define LAST 4
#define most(a, b) ((a) > (b) -> (a) : (b))

mtype = { open, catching_up, closed, swapped };
mtype step = open;
byte clock, received;	/* the old primary's newest commit, and the standby's newest cut */
byte claim;	/* a write of the watermark that is on its way to etcd */
byte secured, head;	/* in etcd */
bool secured_is_later, head_is_later, head_is_fork;	/* the first two: of the next reign */
byte base, acknowledged;
bool consent;

active proctype primary()
{
end:	do
	:: d_step { clock < LAST -> clock++ }
#ifdef WITHOUT_ETCDS_WORD
	:: acknowledged = most(acknowledged, received)
#endif
	:: d_step {
#ifndef WITHOUT_OWN_REIGN
		!secured_is_later &&
#endif
		secured <= clock -> acknowledged = most(acknowledged, secured) }
	:: d_step {
#ifndef WITHOUT_OWN_EPOCH
		!head_is_later &&
#endif
#ifndef WITHOUT_NO_FORK
		!head_is_fork &&
#endif
		head <= clock -> acknowledged = most(acknowledged, head) }
	:: assert(step != swapped || acknowledged <= base || consent && acknowledged <= most(base, claim))
	od
}

active proctype standby()
{
end:	do
	:: d_step { step != swapped && received < clock -> received++ }
	:: d_step { step == open -> claim = received }
	:: d_step {
#ifdef WITHOUT_FROZEN_WATERMARK
		step != swapped
#else
		step == open
#endif
		-> secured = most(secured, claim) }
	:: d_step { (step == open || step == catching_up) && head < received -> head++ }
	:: d_step { step == open -> step = catching_up }
	:: d_step { step == catching_up && head >= secured -> step = closed }
	:: d_step { step == catching_up -> step = closed; consent = true }
	/* From here on, claim is the most that the operator has been told may be given up. */
	:: d_step { step == closed -> step = swapped; base = head; claim = most(secured, head) }
	:: d_step { step == closed && consent && head > 0 -> step = swapped; base = head - 1; claim = most(secured, head); head++; head_is_fork = true }
	:: d_step { step == swapped && head < LAST -> head++; head_is_later = true; head_is_fork = false }
	:: d_step { step == swapped -> secured = LAST; secured_is_later = true }
	od
}
