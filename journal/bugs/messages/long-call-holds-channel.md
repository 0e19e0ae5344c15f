# A long call blocked the other senders of its vat

Found by the `ordering` tester, a model. Script: `history/long_call_blocks_other_senders`, also with `--waiting-sender`. The fix of the
[message order](message-order.md) had caused it.

**Symptom.** While one call of about a second was repeated, calls on other objects of its vat that sent to the same vat waited, and up to 164 got `overloaded`.

**Cause.** The retry reserved the lock of the channel for its whole execution. A conflict on that lock alone also repeated the execution.

**Fix.** A transaction in the background lane reserves no channel while it executes. If its attempt is refused only for channels, it reserves them and
submits the same footprints again (`Executor::retry_commit`), whose reads are validated as before. Without that, constant senders would starve it.

**Limit.** Senders of a channel still wait for each other's commits. By the code, a sender that waits for another lock also keeps its reservation of the
channel, unless it is short and the channel is hot. `--waiting-sender` tries that, and got no refusal.

**Test.** `retries::long_call_neither_blocks_the_other_senders_of_its_channel_nor_starves` failed before the fix.
