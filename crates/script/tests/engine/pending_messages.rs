//! Deploys that change the method of a pending message.

use vatline_bundle::{DeployMode, DeployPlan, RESERVATION_METHOD, compute_class_id};
use vatline_model::{DeployNumber, Engine, ErrorCode, Invocation, InvocationKind, Message, Reference};
use vatline_value::Value;

use crate::{
    backfills::{build_application, describe_bundle},
    cluster::*,
    harness::*,
};

const SOURCE: &str = "enum Action { Renew, Revoke }
    export class Item extends Persistent {
      start() { send(getRef(this), { delayMs: 1000 }).expire(500, 5, Action.Renew, { isSold: true }, 'a'); }
      expire(price: number, fee: number, action: Action, terms: { isSold?: boolean }, note: unknown) {
        return [price, fee, Action[action]];
      }
    }";
const EXPECTED: &str = r#"[500, 5, "Renew"]"#;

fn send_message() -> Cluster {
    let mut cluster = Cluster::new(SOURCE);
    let item = cluster.create_item();
    cluster.harness.call_on(item, "start", &[]).unwrap();
    cluster
}

#[test]
fn a_change_is_refused_until_the_messages_that_it_would_misread_have_arrived() {
    for (old, new, expected) in [
        (
            "price: number, fee: number",
            "fee: number, price: number",
            "renames the parameter price of Item.expire to fee",
        ),
        ("price: number, fee: number", "feeCents: number, priceCents: number", "price of Item.expire to feeCents"),
        ("price", "cents", "`--accept-change Item.expire`"),
        ("{ Renew,", "{ Refund, Renew,", "the value of Action.Renew"),
        ("isSold", "sold", "removes the property isSold"),
        ("expire", "finish", "removes Item.expire"),
        ("note: unknown", "note: number", "changes the parameters"),
        ("note: unknown", "note: unknown, tax: number", "changes the parameters"),
        (", note: unknown", "", "changes the parameters"),
    ] {
        let (mut cluster, changed) = (send_message(), SOURCE.replace(old, new));
        // No migration converts a message, so this confirmation does not cover it.
        cluster.accepted_changes = vec!["Action".into()];
        cluster.expect_refusal(&changed, expected);
        cluster.deploy(&SOURCE.replace("start() { send", "// "));
        cluster.expect_refusal(&changed, expected);
        let (message, _) = cluster.harness.store.messages.remove(0);
        expect_json(cluster.deliver_message(message.clone()), EXPECTED);

        // A message that the search does not find, as a dead letter, fails until its method returns.
        cluster.deploy(&changed);
        let code = cluster.deliver_message(message.clone()).unwrap_err().code;
        assert!(matches!(code, ErrorCode::InvalidArgument | ErrorCode::MethodNotAllowed), "{new}: {code}");
        cluster.deploy(SOURCE);
        expect_json(cluster.deliver_message(message), EXPECTED);
    }
}

#[test]
fn a_change_that_keeps_the_meaning_of_messages_is_accepted() {
    for (old, new) in [
        ("Action", "Step"),
        ("Revoke }", "Revoke, Refund }"),
        ("fee: number", "fee: number | bigint"),
        ("note: unknown", "note: unknown, tax = 0"),
        ("isSold?: boolean", "isSold?: boolean; cap?: number"),
        ("start() {", "finish(fee: number, price: number) {} start() {"),
    ] {
        let mut cluster = send_message();
        cluster.deploy(&SOURCE.replace(old, new));
        let (message, _) = cluster.harness.store.messages.remove(0);
        expect_json(cluster.deliver_message(message), EXPECTED);
    }
}

#[test]
fn a_confirmation_of_a_method_covers_only_the_names_of_its_parameters() {
    let (mut cluster, renamed) = (send_message(), SOURCE.replace("price", "cents"));
    cluster.accepted_changes = vec!["Item.expire".into(), "Action".into()];
    cluster.expect_refusal(&renamed.replace("{ Renew,", "{ Refund, Renew,"), "the value of Action.Renew");
    cluster.expect_refusal(&renamed.replace("fee: number", "fee: string"), "changes the parameters");
    cluster.deploy(&renamed);
    cluster.accepted_changes.clear();
    cluster.deploy(&renamed);
    let (message, _) = cluster.harness.store.messages.remove(0);
    expect_json(cluster.deliver_message(message), EXPECTED);
}

#[test]
fn the_names_in_an_array_pattern_keep_their_order() {
    for (parameter, arguments) in
        [("[a, b]: number[]", "[1, 2]"), ("...[a, b]: number[]", "1, 2"), ("{ c: [a, b = 0] }", "{ c: [1] }")]
    {
        let source = format_item(&format!("pay({parameter}) {{}} start() {{ send(getRef(this)).pay({arguments}); }}"));
        let mut cluster = Cluster::new(&source);
        let item = cluster.create_item();
        cluster.harness.call_on(item, "start", &[]).unwrap();
        cluster.expect_refusal(&source.replace("[a, b", "[b, a"), "[a, b].a in the parameters of Item.pay");
        cluster.deploy(&source.replace("[a, b", "[price, b"));
    }
}

const JOB_SOURCE: &str = "import { startJob } from 'vatline';
    export class Item extends Persistent { pay(fee: number, bonus: number) { return fee; } }
    export default class Root extends Persistent {
      make() { return create(Item, []); }
      start() { return startJob(this, Item, 'pay', [3, 500]); }
    }";

fn plan_source(harness: &Harness, source: &str) -> Result<DeployPlan, String> {
    harness.plan_deploy(&build_application(source), DeployMode::Ordinary, &[])
}

/// Returns a harness whose bundle has no reservations, as one of release 0.4.0.
fn start_without_reservations(source: &str) -> Harness {
    let (mut harness, mut bundle) = (Harness::new(source), compile_source(source));
    bundle.classes.iter_mut().for_each(|class| class.methods.retain(|method| method.name != RESERVATION_METHOD));
    let methods = bundle.classes.iter_mut().flat_map(|class| &mut class.methods);
    methods.filter(|method| method.name == "visitObject").for_each(|method| method.parameters.truncate(3));
    for module in &mut bundle.modules {
        module.code = module.code.replace(".reserveVatlineMethod(", " && ((..._) => undefined)(");
        module.code = module.code.replace("this.batchNumber, this.reservedDeploy", "this.batchNumber");
        module.code = module.code.replace("this.reservedDeploy = ", "");
    }
    harness.install_application(
        harness.plan_deploy(&describe_bundle(&bundle), DeployMode::Ordinary, &[]).unwrap().application,
    );
    harness
}

#[test]
fn a_job_without_a_reservation_refuses_every_incompatible_change_until_its_next_step() {
    let (mut harness, changed) =
        (start_without_reservations(JOB_SOURCE), JOB_SOURCE.replace("fee: number, bonus", "bonus: number, fee"));
    assert!(plan_source(&harness, &changed).is_ok());
    harness.call("start", &[]).unwrap();
    assert!(plan_source(&harness, &changed).err().unwrap().contains("first deploy the source without that change"));

    harness.install_application(plan_source(&harness, JOB_SOURCE).unwrap().application);
    let job = harness.store.messages.remove(0).0.target;
    harness.call_on(job, "openVats", &[parse_json("[1]")]).unwrap();
    assert!(plan_source(&harness, &changed).err().unwrap().contains("a running job calls that method"));
    assert!(plan_source(&harness, &JOB_SOURCE.replace("make()", "makeItem()")).is_ok());
}

#[test]
fn the_dead_letter_of_a_visit_fails_after_a_change_that_would_misread_its_arguments() {
    let mut harness = Harness::new(JOB_SOURCE);
    let item = harness.call_for_reference("make", &[]);
    let object = format!("Item({}/{})", item.timeline, item.object);
    let visit = Invocation {
        kind: InvocationKind::Call,
        target: Reference { class: compute_class_id("VatlineJobCursor"), ..item },
        method: "visitObject".into(),
        arguments: Value::encode_array(&[object.as_str().into(), "pay".into(), parse_json("0")]).unwrap(),
        wall_time_ms: 0,
        seed: [0; 16],
    };
    let changed = JOB_SOURCE.replace("fee: number, bonus", "bonus: number, fee");
    for (source, is_readable) in [(JOB_SOURCE, true), (&changed, false), (JOB_SOURCE, true)] {
        harness.install_application(plan_source(&harness, source).unwrap().application);
        assert_eq!(harness.engine.check_message(&visit, DeployNumber(1)).is_ok(), is_readable, "{source}");
    }
}

#[test]
fn a_task_without_a_reservation_finishes_although_its_reply_method_is_gone() {
    let source = "import { TaskQueue } from 'vatline/tasks';
        export default class Root extends Persistent {
          makeQueue() { return create(TaskQueue, []); }
          enqueue(queue: Ref<TaskQueue>) { return queue.enqueueTask('card', { replyTo: getRef(this) }); }
          handleTaskOutcome(id: string, outcome: unknown) {}
        }";
    let mut harness = start_without_reservations(source);
    let queue = harness.call_for_reference("makeQueue", &[]);
    let id = harness.call("enqueue", &[queue.into()]).unwrap();
    harness.install_application(
        plan_source(&harness, &source.replace("handleTaskOutcome", "handle")).unwrap().application,
    );
    let outcome = r#"{"status": "succeeded", "value": 1}"#;
    let reports = format!(r#"[{{"id": {:?}, "attempt": 1, "outcome": {outcome}}}]"#, id.as_str().unwrap());
    harness.call_on(queue, "reportTasks", &[parse_json(&reports)]).unwrap();
    expect_json(harness.call_on(queue, "getTaskCount", &[]), "0");

    let (message, _) = harness.store.messages.pop().unwrap();
    let mut cluster = Cluster { harness, accepted_changes: Vec::new() };
    expect_failure(cluster.deliver_message(message.clone()), ErrorCode::MethodNotAllowed, "handleTaskOutcome");
    cluster.install_plan(plan_source(&cluster.harness, source).unwrap());
    cluster.deliver_message(message).unwrap();
    assert_eq!(cluster.harness.store.messages.pop().unwrap().0.method, "handleTaskOutcome");
}

/// Starts the job of `source` over `item_count` objects, and returns it after the creation of its cursor.
fn start_job(harness: Harness, item_count: usize) -> (Cluster, Reference) {
    let mut cluster = Cluster { harness, accepted_changes: Vec::new() };
    (0..item_count).for_each(|_| _ = cluster.create_item());
    cluster.harness.call("start", &[]).unwrap();
    let job = take_message(&mut cluster).target;
    cluster.harness.call_on(job, "openVats", &[parse_json("[1]")]).unwrap();
    cluster.harness.store.messages.retain(|(message, _)| message.method != "selectVats");
    (cluster, job)
}

/// Removes the oldest message that is no reservation.
fn take_message(cluster: &mut Cluster) -> Message {
    let messages = &mut cluster.harness.store.messages;
    messages.remove(messages.iter().position(|(message, _)| !message.method.contains(':')).unwrap()).0
}

/// Delivers messages until one to `method` is pending.
fn deliver_until(cluster: &mut Cluster, method: &str) {
    while cluster.harness.store.messages.iter().all(|(message, _)| message.method != method) {
        let message = take_message(cluster);
        cluster.deliver_message(message).unwrap();
    }
}

#[test]
fn a_visit_is_checked_against_the_deploy_that_started_its_job() {
    let (mut cluster, _) = start_job(Harness::new(JOB_SOURCE), 1);
    let add_parameter = |name: &str| JOB_SOURCE.replace("bonus: number", &format!("bonus: number, {name}?: string"));
    cluster.install_plan(plan_source(&cluster.harness, &add_parameter("note")).unwrap());
    deliver_until(&mut cluster, "visitObject");
    cluster.install_plan(plan_source(&cluster.harness, &add_parameter("comment")).unwrap());
    let visit = take_message(&mut cluster);
    cluster.deliver_message(visit.clone()).unwrap();

    cluster.harness.store.messages.clear();
    cluster.install_plan(plan_source(&cluster.harness, &add_parameter("comment").replace("bonus", "tax")).unwrap());
    expect_failure(cluster.deliver_message(visit), ErrorCode::InvalidArgument, "renames the parameter bonus");
}

#[test]
fn a_job_without_a_reservation_is_protected_in_every_step_after_the_next_deploy() {
    let changed = JOB_SOURCE.replace("fee: number, bonus", "bonus: number, fee");
    let methods = ["listBatch", "requestBatch", "runBatch", "visitObject", "finishBatch"];
    for (index, first_method) in methods.into_iter().enumerate() {
        let (mut cluster, _) = start_job(start_without_reservations(JOB_SOURCE), 1);
        deliver_until(&mut cluster, first_method);
        cluster.install_plan(plan_source(&cluster.harness, JOB_SOURCE).unwrap());
        for method in &methods[index..] {
            deliver_until(&mut cluster, method);
            assert!(plan_source(&cluster.harness, &changed).is_err(), "{first_method} to {method}");
        }
    }
}

#[test]
fn a_deploy_keeps_the_subclasses_of_a_running_job() {
    let source = format!("{JOB_SOURCE} export class Book extends Item {{}}");
    let detached = source.replace("extends Item {", "extends Persistent { pay(fee: number, bonus: number) {}");
    for changed in [source.replace("Item", "Article"), detached] {
        for (mut harness, expected) in [
            (Harness::new(&source), "removes Item from the base classes of Book, but a running job"),
            (start_without_reservations(&source), "has not recorded"),
        ] {
            assert!(plan_source(&harness, &changed).is_ok());
            harness.call("start", &[]).unwrap();
            assert!(plan_source(&harness, &changed).is_err_and(|conflict| conflict.contains(expected)), "{changed}");
        }
    }
}

#[test]
fn a_task_needs_the_class_of_its_reply_method() {
    let root = "import { TaskQueue } from 'vatline/tasks';
        export default class Root extends Persistent { makeQueue() { return create(TaskQueue, []); } }";
    let source = format!("{root} export class Order extends Persistent {{ handleTaskOutcome(id: string) {{}} }}");
    for is_removed_first in [false, true] {
        let mut harness = Harness::new(&source);
        let queue = harness.call_for_reference("makeQueue", &[]);
        let order = Reference { class: compute_class_id("Order"), ..queue };
        let arguments = ["card".into(), Value::Object(vec![("replyTo".into(), order.into())])];
        if is_removed_first {
            harness.install_application(plan_source(&harness, root).unwrap().application);
            expect_failure(harness.call_on(queue, "enqueueTask", &arguments), ErrorCode::MethodNotAllowed, "class");
        } else {
            harness.call_on(queue, "enqueueTask", &arguments).unwrap();
            let expected = "removes Order, but it is the class of the `replyTo`";
            assert!(plan_source(&harness, root).is_err_and(|conflict| conflict.contains(expected)));
        }
    }
}

#[test]
fn a_job_gets_the_counts_of_a_batch_before_the_cursor_lists_further_pages() {
    let source =
        JOB_SOURCE.replace("make()", "async fill() { for (let i = 0; i < 999; i++) await create(Log, []); } make()");
    let mut harness = Harness::new(&format!("{source} export class Log extends Persistent {{}}"));
    harness.call("fill", &[]).unwrap();
    let ((mut cluster, job), mut visit_count, mut checked_count) = (start_job(harness, 4), 0, 0);
    while cluster.harness.store.messages.iter().all(|(message, _)| message.method != "closeCursor") {
        let message = take_message(&mut cluster);
        visit_count += usize::from(message.method == "visitObject");
        if message.method == "listBatch" && visit_count > 0 {
            let expected = format!(r#"{{"status": "running", "succeededCount": {visit_count}, "failedCount": 0}}"#);
            expect_json(cluster.harness.call_on(job, "getProgress", &[]), &expected);
            checked_count += 1;
        }
        cluster.deliver_message(message).unwrap();
    }
    assert!(visit_count == 4 && checked_count > 0);
}

#[test]
fn a_reservation_that_an_earlier_engine_has_stored_refuses_every_incompatible_change() {
    let (mut harness, changed) = (Harness::new(JOB_SOURCE), JOB_SOURCE.replace("bonus", "tax"));
    harness.call("start", &[]).unwrap();
    let (timer, _) = harness.store.messages.iter_mut().find(|(message, _)| message.method == "job:pay").unwrap();
    (timer.target.class, timer.method) = (compute_class_id("VatlineJob"), RESERVATION_METHOD.into());
    assert!(plan_source(&harness, &changed).is_err_and(|conflict| conflict.contains("a node of release 0.4.0")));
    assert!(plan_source(&harness, JOB_SOURCE).is_ok());
}

#[test]
fn known_issue_a_pending_timer_gets_an_argument_that_its_new_parameter_type_misreads() {
    for (old_type, new_type, argument) in [
        ("{ name: string }", "{ name: string; isVerified?: boolean }", r#"{"name": "a", "isVerified": true}"#),
        ("`user_${string}`", "`order_${string}`", r#""user_1""#),
    ] {
        let format_source = |parameter_type: &str| {
            format_item(&format!(
                "start(value: any) {{ send(getRef(this), {{ delayMs: 1000 }}).expire(value); }}
                 expire(value: {parameter_type}) {{ return value; }}"
            ))
        };
        let mut cluster = Cluster::new(&format_source(old_type));
        let item = cluster.create_item();
        cluster.harness.call_on(item, "start", &[parse_json(argument)]).unwrap();
        cluster.deploy(&format_source(new_type));
        let (message, _) = cluster.harness.store.messages.remove(0);
        expect_json(cluster.deliver_message(message), argument);
    }
}
