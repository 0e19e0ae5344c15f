//! Holds the steady-state path against the decisions of `raft`.
//!
//! Two groups get the same inputs. One takes the steady-state path whenever it can, and the other leaves every step to
//! `raft`. After each input they must have the same state and send the same messages.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{NodeId, Row, TimelineId};
use vatline_storage::{LogSequence, MemoryStore};

use super::*;
use crate::{
    Config, GroupMember, Incarnation, Membership, Message,
    entry::WriteBatch,
    entry_log::{AppliedState, EntryRun},
    fence_ceiling::FenceCeiling,
    message::NodeMessage,
    outbox::Outbox,
    peers::Peers,
    record::ReplicaImage,
};

/// The sender, the recipient and the encoding of a [`ReplicaMessage`].
type Packet = (NodeId, NodeId, Vec<u8>);

#[derive(Debug)]
enum Input {
    Propose {
        is_awaited: bool,
    },
    Hedge,
    Sync,
    Campaign,
    Tick,
    /// What a leader does when it suspects the node.
    Pause(NodeId),
    Receive(Packet),
}

struct TestReplica {
    replica: Box<Replica>,
    context: Context,
    is_reference: bool,
}

fn get_replica_id(node: NodeId) -> ReplicaId {
    ReplicaId { node, serial: 0 }
}

impl TestReplica {
    fn new(node: NodeId, nodes: &[NodeId], is_reference: bool) -> Self {
        let create_member = |&node| GroupMember {
            id: get_replica_id(node),
            incarnation: Incarnation(1),
            is_voter: true,
            joint_role: None,
            generation: 0,
        };
        let members = nodes.iter().map(create_member).collect();
        let membership = Membership { version: 0, term: 0, members, target: nodes.into(), generation: 0 };
        let (outbox, peers) = (Outbox::new(LogSequence::default(), 0, 0), Peers::new(node, 4, Default::default()));
        let (store, ceiling) = (Arc::new(MemoryStore::new()), FenceCeiling::from_row(&Row::default()).unwrap());
        let mut context = Context::new(Duration::ZERO, Config::new(node, 1), store, outbox, peers, ceiling);
        let run = EntryRun::new(AppliedState::new(Arc::new(membership)));
        let image = ReplicaImage {
            member: create_member(&node),
            hard_state: Default::default(),
            row_slot: crate::record::RowSlot::First,
            run,
        };
        Self { replica: Replica::new(&mut context, TimelineId(1), image), context, is_reference }
    }

    fn handle_input(&mut self, input: &Input) -> Vec<Packet> {
        let Self { replica, context, is_reference } = self;
        match input {
            Input::Hedge => replica.hedge_requests(context, None),
            &Input::Propose { is_awaited } => {
                let leader = replica.leader.as_mut().unwrap();
                if is_awaited {
                    leader.awaited_index = leader.next_index;
                }
                let mut data = Vec::new();
                WriteBatch::default().encode_and_clear(&mut data);
                if *is_reference {
                    leader.next_index += 1;
                    replica.activate_leader(context);
                    replica.append_with_raft(context, &data);
                } else {
                    replica.propose_entry(context, &data, &[]);
                }
            }
            Input::Sync => {
                let sequence = context.outbox.take_batch().last_sequence();
                context.outbox.handle_sync(sequence);
                for (_, _, position) in std::mem::take(&mut context.queues.unsynced_proposals) {
                    replica.handle_proposal_sync(context, position);
                }
            }
            Input::Campaign => replica.handle_message(
                context,
                replica.member.id,
                ReplicaMessage::TimeoutNow { term: replica.raft.term.max(1) },
            ),
            Input::Tick => replica.handle_tick(context),
            &Input::Pause(node) => {
                let progress = replica.get_progress_mut(get_replica_id(node)).unwrap();
                progress.become_probe();
                progress.pause();
            }
            Input::Receive((sender, _, encoded)) => match postcard::from_bytes(encoded).unwrap() {
                append @ ReplicaMessage::Append { .. } if *is_reference => {
                    replica.step_message(context, get_replica_id(*sender), append)
                }
                message => replica.handle_message(context, get_replica_id(*sender), message),
            },
        }
        context.outbox.release_deferred(|_| true);
        let mut packets = Vec::new();
        while let Some((recipient, Message(message))) = context.outbox.poll_message() {
            if let NodeMessage::Replicas(bundle) = message {
                let encoded = bundle.messages().map(|(_, message)| postcard::to_stdvec(&message).unwrap());
                packets.extend(encoded.map(|encoded| (context.config.node, recipient, encoded)));
            }
        }
        packets.sort_by_key(|(_, recipient, _)| *recipient);
        packets
    }

    fn is_serving(&self) -> bool {
        self.replica.get_status().is_leader
    }

    /// Also drains the events.
    fn describe_state(&mut self) -> impl PartialEq + std::fmt::Debug + use<> {
        let replica = &self.replica;
        let progress = replica.other_members().filter_map(|member| replica.get_progress(member.id));
        let progress: Vec<_> = progress
            .map(|FollowerProgress { state, matched, next_idx, committed_index, .. }| {
                (state, matched, next_idx, committed_index)
            })
            .collect();
        let events: Vec<_> = self.context.events.drain(..).collect();
        let log = (replica.get_last_position(), replica.log().applied.index, self.context.outbox.record_count);
        (replica.raft.state, replica.raft.leader_id, replica.get_hard_state(), log, progress, events)
    }
}

/// Returns the numbers of proposals that took the steady-state path with all members, with a paused one, and not at all.
fn compare_groups(seed: u64) -> [u32; 3] {
    let mut rng = SmallRng::seed_from_u64(seed);
    let nodes: Vec<_> = (1..=[3, 3, 5, 2][seed as usize % 4]).map(NodeId).collect();
    let create_pair = |&node| [false, true].map(|is_reference| TestReplica::new(node, &nodes, is_reference));
    let mut pairs: Vec<_> = nodes.iter().map(create_pair).collect();
    let fault_probability = [0.0, 0.01, 0.1][seed as usize % 3];
    let (mut network, mut proposal_counts) = (Vec::<Packet>::new(), [0; 3]);
    for step in 0..4_000 {
        let random_index = rng.random_range(0..nodes.len());
        let (index, input) = match rng.random_range(0..1_000) {
            choice if choice == 0 || step == 0 => (random_index, Input::Campaign),
            ..20 => (random_index, Input::Tick),
            20..250 if pairs[random_index][0].is_serving() => {
                (random_index, Input::Propose { is_awaited: rng.random() })
            }
            250..260 => (random_index, Input::Hedge),
            260..263 if pairs[random_index][0].is_serving() => {
                (random_index, Input::Pause(nodes[(random_index + rng.random_range(1..nodes.len())) % nodes.len()]))
            }
            450.. if !network.is_empty() => {
                let [is_reordered, is_duplicated, is_lost] = [(); 3].map(|()| rng.random_bool(fault_probability));
                let packet = network.remove(if is_reordered { rng.random_range(0..network.len()) } else { 0 });
                network.extend(is_duplicated.then(|| packet.clone()));
                if is_lost {
                    continue;
                }
                (packet.1.0 as usize - 1, Input::Receive(packet))
            }
            _ => (random_index, Input::Sync),
        };
        let [actual, expected] =
            pairs[index].each_mut().map(|replica| (replica.handle_input(&input), replica.describe_state()));
        assert_eq!(actual, expected, "seed={seed} step={step} node={} input={input:?}", nodes[index]);
        network.extend(actual.0);
        if matches!(input, Input::Propose { .. }) {
            let stream = &pairs[index][0].replica.stream;
            proposal_counts[usize::from(!stream.is_complete()) + usize::from(!stream.is_active())] += 1;
        }
    }
    proposal_counts
}

#[test]
fn steady_state_path_decides_like_raft() {
    let counts: Vec<_> = (0..256).map(compare_groups).collect();
    let totals = [0, 1, 2].map(|path| counts.iter().map(|counts| counts[path]).sum::<u32>());
    assert!(totals.iter().all(|&total| total > 2_000), "totals={totals:?}");
}

#[test]
fn late_rejection_does_not_move_the_probe_below_the_matched_index() {
    let nodes = [NodeId(1), NodeId(2)];
    let TestReplica { mut replica, mut context, .. } = TestReplica::new(nodes[0], &nodes, true);
    replica.drive_raft(&mut context, |raft| {
        raft.become_candidate();
        raft.become_leader();
    });
    (0..10).for_each(|_| replica.append_with_raft(&mut context, &[]));
    // A failed snapshot leaves the probe at its index, which the follower had rejected before it acknowledged entry 5.
    let follower = get_replica_id(nodes[1]);
    let progress = replica.get_progress_mut(follower).unwrap();
    (progress.matched, progress.next_idx) = (5, 9);
    let hint = LogPosition { term: 1, index: 2 };
    replica.handle_message(
        &mut context,
        follower,
        ReplicaMessage::AppendRejected { term: 1, index: 8, commit_index: 0, hint },
    );
    assert_eq!(replica.get_progress(follower).unwrap().next_idx, 6);
}
