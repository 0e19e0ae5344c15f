//! Promise 3: messages between two timelines arrive exactly once, in send order.
//!
//! The first step of a message's handler appends to a register of its channel, which gives the order of delivery.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    History, Promise, Violation, ensure,
    graph::{Dependency, Edge},
    serializability::{check_real_time_order, list_dependencies},
};
use crate::workload::{Observation, ProgramId};

const PROMISE: Promise = Promise::Messages;

struct Delivery {
    handler: ProgramId,
    /// The index of the sending transaction.
    sender: usize,
    /// The position of the send among the observations of the sender.
    send_index: usize,
}

pub fn check_messages(history: &History) -> Result<(), Violation> {
    let transactions = history.list_transactions();
    let mut channels = BTreeMap::<_, BTreeMap<u32, Delivery>>::new();
    let mut handlers = BTreeSet::new();
    for (sender, transaction) in transactions.iter().enumerate().filter(|(_, candidate)| candidate.is_committed) {
        for (send_index, observation) in transaction.observations.iter().enumerate() {
            let &Observation::Sent { sender: sender_object, destination, delay_ms, handler } = observation else {
                continue;
            };
            handlers.insert(handler);
            let record = history.records.get(&handler);
            ensure!(
                record.is_some() != history.throwing_handlers.contains(&handler),
                PROMISE,
                "{:?} committed {observation:?}, and the handler has record={record:?}",
                transaction.id
            );
            let Some(record) = record else { continue };
            ensure!(record.commit_count == 1, PROMISE, "{handler:?} has commit_count={}", record.commit_count);
            if let (0, Some(Observation::Appended { previous, .. })) = (delay_ms, record.observations.first()) {
                let channel = channels.entry((sender_object.timeline, destination)).or_default();
                channel.insert(previous.length, Delivery { handler, sender, send_index });
            }
        }
    }
    for id in history.records.keys() {
        ensure!(history.operations.contains_key(id) || handlers.contains(id), PROMISE, "{id:?} ran, but was not sent");
    }
    let (actual, expected) = (history.dead_letter_count, handlers.intersection(&history.throwing_handlers).count());
    ensure!(actual == expected, PROMISE, "dead_letter_count={actual}, but {expected} handlers threw");

    let mut edges = list_dependencies(&transactions)?;
    for channel in channels.values() {
        let deliveries: Vec<&Delivery> = channel.values().collect();
        for (position, later) in deliveries.iter().enumerate() {
            for earlier in &deliveries[..position] {
                let is_reordered = if earlier.sender == later.sender {
                    later.send_index < earlier.send_index
                } else {
                    transactions[later.sender].completed_at < transactions[earlier.sender].invoked_at
                };
                ensure!(!is_reordered, PROMISE, "{:?} overtook {:?}", earlier.handler, later.handler);
                if earlier.sender != later.sender {
                    edges.push(Edge {
                        source: earlier.sender,
                        target: later.sender,
                        dependency: Dependency::SendOrder,
                    });
                }
            }
        }
    }
    check_real_time_order(PROMISE, &transactions, edges)
}
