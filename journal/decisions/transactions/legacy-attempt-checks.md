# Checks of the attempts that 0.2.0 left prepared

[A review of changed tests](../testing/changed-tests.md) found that their ballots had no model, and the outbox's barrier no test.

## The model

`crates/commit/tests/legacy_model` runs the production `legacy::ResourceManager`. The code of 0.2.0 does not run: `origins.rs` derives its 2,924 starting
states from that release's rules, for four topologies and up to two earlier ballots. The linked members of 0.1.0 are not modelled.

| Test | Size | Result |
|---|---|---|
| Walks with lost writes and deposed leaders, then progress | 10 from each state, and 200 if both decisions are allowed. 5 s | No violation |
| Every state of two competing ballots | 192,180 states, 37 s on a busy machine | No violation |
| Six injected bugs | 2 s | Each is found |

Both searches also fail if `paxos.rs` adopts the lowest accepted ballot. With replies that stay in the network, the search of one starting state did not
end in 30 s. So there a reply arrives at once or never, and only the walks delay it.

## The barrier

The review assumed that only attempts of earlier releases need `find_barrier`. But a retried dead letter takes no lock of its channel either.
Without the barrier it passes an undecided message, which is then lost. `retried_dead_letter_waits_for_an_undecided_sender` shows that, and
catches the restored mutation `message-overtakes-undecided`.

A first version tried to prepare a send without its lock, as 0.2.0 did. No operation of `Turn` removes that lock, and the simulator cannot open an old
data directory. So the test reaches the same branch through the retry. A later scenario with a retry, in `stream_faults.rs`, covers the delay of a new leader's first shipment until its batches are restored.
