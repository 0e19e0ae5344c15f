# The outbound example could skip a payout

**Found by** reading `examples/outbound/worker.ts`; there is no script.

**Cause.** The worker ignored `is_truncated`. Such a turn can lack the creation of a `Payout`, or its amount, and the cursor passed it.

**Fix.** At a committed, truncated turn the worker stores the cursor before it, and exits with the position to set once the operator has sent
its payouts. Aborted turns do not stop it, or else any caller could, with one large argument.

**Test.** "the example stops at a truncated turn, and continues after it when its position is set".
