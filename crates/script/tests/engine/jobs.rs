//! The steps of a job, in orders that unavailable vats and failures cause.

use std::collections::BTreeSet;

use vatline_bundle::DeployMode;
use vatline_model::{Engine, ErrorCode, Failure, KeySpace, Message, Reference, TimelineId};
use vatline_value::Value;

use crate::{backfills::build_application, cluster::Cluster, harness::*};

const SOURCE: &str = "import { startJob } from 'vatline';
    export class Item extends Persistent {
      visitCount = 0;
      pay(fee: number, note: string) { this.visitCount += 1; }
      getVisitCount() { return this.visitCount; }
    }
    export default class Root extends Persistent {
      make() { return create(Item, [], { newVat: true }); }
      start(noteLength: number) { return startJob(this, Item, 'pay', [3, 'n'.repeat(noteLength)], { maxPerSecond: Infinity }); }
    }";

struct Fixture {
    cluster: Cluster,
    items: Vec<Reference>,
    job: Reference,
}

impl Fixture {
    /// Starts a job over `vat_count` vats with one object each.
    fn new(vat_count: usize, note_length: u32) -> Self {
        let mut harness = Harness::new(SOURCE);
        let items = Vec::from_iter((0..vat_count).map(|_| harness.call_for_reference("make", &[])));
        let job = harness.call_for_reference("start", &[f64::from(note_length).into()]);
        Self { cluster: Cluster { harness, accepted_changes: Vec::new() }, items, job }
    }

    /// Removes the oldest message that is no reservation.
    fn take_message(&mut self) -> Option<Message> {
        let messages = &mut self.cluster.harness.store.messages;
        Some(messages.remove(messages.iter().position(|(message, _)| !message.method.contains(':'))?).0)
    }

    /// Delivers all messages, and returns those that `is_withheld` selects instead.
    fn deliver_except(&mut self, mut is_withheld: impl FnMut(&Message) -> bool) -> Vec<Message> {
        let mut withheld = Vec::new();
        while let Some(message) = self.take_message() {
            if is_withheld(&message) {
                withheld.push(message);
            } else {
                self.cluster.deliver_message(message).unwrap();
            }
        }
        withheld
    }

    fn deliver_all(&mut self, messages: Vec<Message>) {
        self.cluster.harness.store.messages.extend(messages.into_iter().map(|message| (message, 0)));
        self.deliver_except(|_| false);
    }

    fn get_progress(&mut self) -> serde_json::Value {
        self.cluster.harness.call_on(self.job, "getProgress", &[]).unwrap().to_json()
    }

    #[track_caller]
    fn expect_one_visit_each(&mut self) {
        let expected = serde_json::json!({"status": "finished", "succeededCount": self.items.len(), "failedCount": 0});
        assert_eq!(self.get_progress(), expected);
        for &item in &self.items {
            expect_json(self.cluster.harness.call_on(item, "getVisitCount", &[]), "1");
        }
        // The root, the job and no cursor.
        assert_eq!(self.cluster.harness.count_rows(KeySpace::Object), self.items.len() + 2);
    }
}

/// Returns whether `message` is a step of the job that reads one of `vats`.
fn reads_vat(message: &Message, vats: &BTreeSet<u64>) -> bool {
    let arguments = Value::decode(&message.arguments).unwrap();
    let Some(first) = arguments.as_array().unwrap().first() else { return false };
    let mut read_vats = first.as_array().unwrap_or(std::slice::from_ref(first)).iter().filter_map(Value::as_u64);
    matches!(&*message.method, "openVats" | "checkVat" | "openVat") && read_vats.any(|vat| vats.contains(&vat))
}

#[test]
fn a_job_skips_no_vat_when_abandoned_spares_return_during_a_selection() {
    let mut fixture = Fixture::new(40, 0);
    let spares = Vec::from_iter(fixture.items.drain(3..6));
    let store = &mut fixture.cluster.harness.store;
    store.rows.retain(|address, _| spares.iter().all(|spare| spare.timeline != address.timeline));
    store.abandoned_vats = spares.iter().map(|spare| spare.timeline).collect();
    let selection = fixture.take_message().unwrap();
    fixture.cluster.deliver_message(selection).unwrap();
    fixture.cluster.harness.store.abandoned_vats.clear();
    fixture.deliver_all(Vec::new());
    fixture.expect_one_visit_each();
}

#[test]
fn an_unavailable_vat_delays_no_other() {
    let (mut fixture, lost_vats) = (Fixture::new(100, 0), BTreeSet::from_iter((3..90).step_by(2)));
    let deferred = fixture.deliver_except(|message| reads_vat(message, &lost_vats));
    let expected = serde_json::json!({
        "status": "running", "succeededCount": 100 - lost_vats.len(), "failedCount": 0, "awaitedVatCount": lost_vats.len(),
    });
    assert_eq!(fixture.get_progress(), expected);

    fixture.cluster.harness.store.messages.extend(deferred.into_iter().map(|message| (message, 0)));
    let first_steps = fixture.deliver_except(|message| message.method == "listBatch");
    assert_eq!(first_steps.len(), 32);
    fixture.deliver_all(first_steps);
    fixture.expect_one_visit_each();
}

#[test]
fn a_job_does_not_wait_for_a_spare_that_is_abandoned_later() {
    let (mut fixture, spare) = (Fixture::new(2, 0), TimelineId(4));
    fixture.cluster.harness.store.last_timeline = spare;
    let deferred = fixture.deliver_except(|message| reads_vat(message, &[spare.0.into()].into()));
    fixture.cluster.harness.store.abandoned_vats.insert(spare);
    for message in deferred {
        fixture.cluster.deliver_message(message).unwrap();
        assert!(fixture.cluster.harness.trace.reads.iter().all(|(row, _)| row.timeline != spare));
    }
    fixture.expect_one_visit_each();
}

#[test]
fn a_cancellation_does_not_wait_for_an_unavailable_vat() {
    let mut fixture = Fixture::new(3, 0);
    let deferred = fixture.deliver_except(|message| reads_vat(message, &[3].into()));
    fixture.cluster.harness.call_on(fixture.job, "cancelJob", &[]).unwrap();
    let expected = serde_json::json!({"status": "cancelled", "succeededCount": 2, "failedCount": 0});
    assert_eq!(fixture.get_progress(), expected);
    fixture.deliver_all(deferred);
    assert_eq!(fixture.get_progress(), expected);
}

#[test]
fn a_job_with_small_arguments_needs_no_timer_for_each_vat() {
    let mut fixture = Fixture::new(40, 1000);
    assert!(fixture.deliver_except(|message| matches!(&*message.method, "checkVat" | "openVat")).is_empty());
    fixture.expect_one_visit_each();
}

#[test]
fn a_job_with_the_largest_arguments_finishes() {
    let mut fixture = Fixture::new(33, (4 << 20) - 100);
    fixture.deliver_all(Vec::new());
    fixture.expect_one_visit_each();
}

/// Returns the dead letter of `message`, and sends its notice, as the transaction layer does.
fn fail_message(fixture: &mut Fixture, mut message: Message) -> Message {
    let harness = &mut fixture.cluster.harness;
    let notice = harness.engine.report_dead_letter(&mut message, &Failure::new(ErrorCode::LimitExceeded, "no memory"));
    harness.store.messages.extend(notice.map(|notice| (notice, 0)));
    message
}

#[test]
fn a_job_is_failed_until_the_retry_of_its_step_succeeds() {
    for (step_index, is_cancelled) in (0..).flat_map(|index| [(index, false), (index, true)]) {
        let (mut fixture, mut index, mut dead_letter) = (Fixture::new(2, 0), 0, None);
        // The first count of the vats fails too, so that each is checked alone.
        while let Some(message) = fixture.take_message() {
            let is_step = !matches!(&*message.method, "openVats" | "visitObject" | "closeCursor");
            if is_step && index == step_index {
                dead_letter = Some((message.method.clone(), fail_message(&mut fixture, message)));
            } else if message.method == "openVats" {
                fail_message(&mut fixture, message);
            } else {
                fixture.cluster.deliver_message(message).unwrap();
            }
            index += usize::from(is_step);
        }
        let Some((method, dead_letter)) = dead_letter else {
            assert!(step_index > 15);
            return fixture.expect_one_visit_each();
        };
        let dead_letter = fail_message(&mut fixture, dead_letter);
        fixture.deliver_all(Vec::new());
        let progress = fixture.get_progress();
        assert_eq!(progress["status"], "failed", "{method}");
        assert_eq!(progress["error"], format!("{method}: limit_exceeded: no memory"));
        if is_cancelled {
            fixture.cluster.harness.call_on(fixture.job, "cancelJob", &[]).unwrap();
            assert_eq!(fixture.get_progress()["status"], "cancelled", "{method}");
        } else {
            fixture.deliver_all(vec![dead_letter]);
            fixture.expect_one_visit_each();
        }
    }
}

#[test]
fn a_cursor_is_destroyed_after_the_discard_of_its_last_dead_letter() {
    for next_method in ["finishBatch", "closeCursor", ""] {
        let mut fixture = Fixture::new(1, 0);
        let mut withheld =
            fixture.deliver_except(|message| message.method == "visitObject" || message.method == next_method);
        let notice = fixture.cluster.harness.engine.report_discard(&withheld.remove(0)).unwrap();
        assert_eq!(fixture.cluster.harness.count_rows(KeySpace::Object), 4);
        withheld.insert(0, notice);
        fixture.deliver_all(withheld);
        assert_eq!(
            fixture.get_progress(),
            serde_json::json!({"status": "finished", "succeededCount": 0, "failedCount": 1})
        );
        assert_eq!(fixture.cluster.harness.count_rows(KeySpace::Object), 3);
    }
}

#[test]
fn a_new_subclass_must_read_the_arguments_of_a_running_job() {
    let mut fixture = Fixture::new(1, 0);
    let plan_subclass = |fixture: &Fixture, members: &str, accepted_changes: &[String]| {
        let application = build_application(&format!("{SOURCE} export class Book extends Item {{ {members} }}"));
        fixture.cluster.harness.plan_deploy(&application, DeployMode::Ordinary, accepted_changes).map(drop)
    };
    let (renamed, retyped) = ("pay(bonus: number, note: string) {}", "pay(fee: number, note: string, tax: number) {}");
    for members in ["", "pay(fee: number, note: string, tax = 0) {}", "pay(fee: number, note: string) {} lend() {}"] {
        assert_eq!(plan_subclass(&fixture, members, &[]), Ok(()));
    }
    assert!(plan_subclass(&fixture, renamed, &[]).unwrap_err().contains("`--accept-change Book.pay`"));
    assert_eq!(plan_subclass(&fixture, renamed, &["Book.pay".into()]), Ok(()));
    assert!(plan_subclass(&fixture, retyped, &["Book.pay".into()]).unwrap_err().contains("a running job"));
    // This store keeps a cancelled timer.
    fixture.cluster.harness.store.messages.clear();
    assert_eq!(plan_subclass(&fixture, retyped, &[]), Ok(()));
}

/// The vats of the first 32 cursors become unavailable after the creation of those cursors.
#[test]
fn known_issue_32_stalled_cursors_delay_the_other_vats() {
    for (stalled_count, expected_visit_count) in [(31, 9), (32, 0)] {
        let (mut fixture, mut stalled_vats) = (Fixture::new(40, 0), BTreeSet::new());
        let stalled_steps = fixture.deliver_except(|message| {
            message.method == "listBatch"
                && stalled_vats.len() < stalled_count
                && stalled_vats.insert(message.target.timeline)
        });
        assert_eq!(fixture.get_progress()["succeededCount"], expected_visit_count);
        fixture.deliver_all(stalled_steps);
        fixture.expect_one_visit_each();
    }
}

/// Release 0.2.0 could mark a vat with objects as abandoned.
#[test]
fn known_issue_a_job_finishes_without_a_vat_that_is_wrongly_marked_as_abandoned() {
    let mut fixture = Fixture::new(3, 0);
    let skipped_item = fixture.items[1];
    fixture.cluster.harness.store.abandoned_vats.insert(skipped_item.timeline);
    fixture.deliver_all(Vec::new());
    assert_eq!(
        fixture.get_progress(),
        serde_json::json!({"status": "finished", "succeededCount": 2, "failedCount": 0})
    );
    expect_json(fixture.cluster.harness.call_on(skipped_item, "getVisitCount", &[]), "0");
}
