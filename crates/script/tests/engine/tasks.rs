//! Task queues across deploys, and in concurrent async functions.

use vatline_bundle::{Bundle, DeployMode};
use vatline_model::{ErrorCode, Reference, admin::directory::Application};
use vatline_value::Value;

use crate::{backfills::describe_bundle, cluster::*, harness::*};

fn format_source(input_type: &str) -> String {
    let members = format!("createQueue() {{ return create(TaskQueue<{input_type}, string>, []); }}");
    format!("import {{ TaskQueue }} from 'vatline/tasks'; {}", format_item(&members))
}

fn create_queue(cluster: &mut Cluster) -> Reference {
    let item = cluster.create_item();
    cluster.harness.call_on(item, "createQueue", &[]).unwrap().as_reference().unwrap()
}

/// Delivers the pending messages and timers to `method`.
fn deliver_messages(cluster: &mut Cluster, method: &str) {
    let messages = cluster.harness.store.messages.extract_if(.., |(message, _)| message.method == method);
    for (message, _) in messages.collect::<Vec<_>>() {
        cluster.deliver_message(message).unwrap();
    }
}

/// Claims the ready tasks, reports them as succeeded, and returns their inputs.
fn run_tasks(cluster: &mut Cluster, queue: Reference) -> Vec<serde_json::Value> {
    deliver_messages(cluster, "endWait");
    let claim = cluster.harness.call_on(queue, "claimTasks", &[parse_json("64"), parse_json("1000")]).unwrap();
    let tasks = claim.to_json()["tasks"].as_array().unwrap().clone();
    for task in &tasks {
        let report =
            format!(r#"[{{"id": {}, "attempt": 1, "outcome": {{"status": "succeeded", "value": ""}}}}]"#, task["id"]);
        cluster.harness.call_on(queue, "reportTasks", &[parse_json(&report)]).unwrap();
    }
    tasks.iter().map(|task| task["input"].clone()).collect()
}

#[test]
fn a_task_that_is_enqueued_after_the_dry_run_runs_as_it_was_enqueued() {
    for (earlier_type, late_input) in
        [("{ to: string } | { phone: string }", r#"{"phone":"1"}"#), ("{ to?: string }", r#"{"phone":"1","to":"bob"}"#)]
    {
        for backlog_count in [0, 40] {
            let mut cluster = Cluster::new(&format_source(earlier_type));
            let queue = create_queue(&mut cluster);
            for _ in 0..backlog_count {
                cluster.harness.call_on(queue, "enqueueTask", &[parse_json(r#"{"to": "ada"}"#)]).unwrap();
            }
            cluster.accepted_changes = vec!["TaskQueue.tasks".into()];
            let source = format_source("{ to: string }");
            cluster.check_deploy(&source).unwrap();
            cluster.harness.call_on(queue, "enqueueTask", &[parse_json(late_input)]).unwrap();
            assert!(cluster.check_deploy(&source).is_err());

            cluster.deploy(&source);
            let inputs = run_tasks(&mut cluster, queue);
            assert_eq!((inputs.len(), inputs.last()), (backlog_count + 1, Some(&parse_json(late_input).to_json())));
            expect_json(cluster.harness.call_on(queue, "getTaskCount", &[]), "0");
        }
    }
}

#[test]
fn the_first_tasks_of_a_queue_do_not_race() {
    let mut harness = Harness::new(
        "import { TaskQueue } from 'vatline/tasks';
        export default class Root extends Persistent {
          count = 0;
          createQueue() { return create(TaskQueue<number, string>, []); }
          enqueueTasks(queue: Ref<TaskQueue>) {
            return Promise.all([true, false].map(async (isDelayed) => {
              const number = ++this.count;
              if (isDelayed) await queue.getReadyPosition();
              await queue.enqueueTask(number);
            }));
          }
        }",
    );
    let queue = harness.call_for_reference("createQueue", &[]);
    harness.call("enqueueTasks", &[queue.into()]).unwrap();
    assert_eq!(run_tasks(&mut Cluster { harness, accepted_changes: Vec::new() }, queue), [2, 1]);
}

#[test]
fn a_stored_input_that_no_claim_can_return_leaves_a_dead_letter() {
    let source = "import { TaskQueue } from 'vatline/tasks';
        export default class Root extends Persistent { createQueue() { return create(TaskQueue, []); } }";
    let (mut harness, mut bundle) = (Harness::new(source), compile_source(source));
    // Release 0.4.0 has no such check in `enqueueTask`.
    for module in &mut bundle.modules {
        module.code = module.code.replace("throw new RangeError(DEPTH_MESSAGE)", "{}");
    }
    let plan = harness.plan_deploy(&describe_bundle(&bundle), DeployMode::Ordinary, &[]);
    harness.install_application(plan.unwrap().application);
    let queue = harness.call_for_reference("createQueue", &[]);
    let input = parse_json(&format!("{}{}", "[".repeat(99), "]".repeat(99)));
    let id = harness.call_on(queue, "enqueueTask", std::slice::from_ref(&input)).unwrap();

    let mut cluster = Cluster { harness, accepted_changes: Vec::new() };
    assert!(run_tasks(&mut cluster, queue).is_empty());
    let (message, _) = cluster.harness.store.messages.pop().expect("the task leaves a message");
    assert_eq!(message.arguments, Value::encode_array(&[id, input]).unwrap());
    expect_failure(cluster.deliver_message(message), ErrorCode::ApplicationError, "max_depth=97");
}

#[test]
fn a_change_of_one_input_needs_a_confirmation_although_another_queue_keeps_its_type() {
    let format_queues = |types: &[&str]| {
        let calls = types.iter().map(|input_type| format!("await create(TaskQueue<{input_type}, string>, [])"));
        let members = format!("async createQueue() {{ return ({}); }}", Vec::from_iter(calls).join(", "));
        format!("import {{ TaskQueue }} from 'vatline/tasks'; {}", format_item(&members))
    };
    let user = "{ userId: string }";
    let mut cluster = Cluster::new(&format_queues(&[user, user, "number"]));
    create_queue(&mut cluster);
    for types in [&["number", user, user][..], &[user, "number | string"], &[user, "string", user, "number"]] {
        assert_eq!(cluster.plan_deploy(&format_queues(types)).err(), None, "{types:?}");
    }
    for changed_type in ["{ address: string }", "{ userId: string; address: string }", "number"] {
        cluster.expect_refusal(&format_queues(&[changed_type, user, "number"]), "`--accept-change TaskQueue.tasks`");
    }
    cluster.accepted_changes = vec!["TaskQueue.tasks".into()];
    cluster.deploy(&format_queues(&["{ address: string }", user, "number"]));
}

/// Compiles a root whose tasks reply to `method`.
fn build_queue_application(method: &str, other_method: &str) -> Application {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("app.ts");
    let source = format!(
        "import {{ Persistent, create, getRef, type Ref }} from 'vatline';
         import {{ TaskQueue }} from 'vatline/tasks';
         export class MailQueue extends TaskQueue<string, string> {{}}
         export default class Root extends Persistent {{
           createQueue() {{ return create(MailQueue, []); }}
           count = 0; {method}(id: string, outcome: unknown) {{ this.count += 1; }} {other_method}() {{}}
           sendMail(queue: Ref<MailQueue>) {{
             return queue.enqueueTask('reply', {{ replyTo: getRef(this), replyMethod: '{method}' }});
           }}
         }}"
    );
    std::fs::write(&path, source).unwrap();
    describe_bundle(&vatline_compiler::compile_file_with_details(&path).result.unwrap())
}

/// Returns `build_queue_application("handleMail", "first")` with the queue of release 0.4.0, as 0.5.0 compiled it at cluster version 1.
fn load_earlier_queue_application() -> Application {
    describe_bundle(&Bundle::decode(include_bytes!("../earlier_formats/task-queue-0.4.0.bin")).unwrap())
}

#[test]
fn a_deploy_keeps_the_reply_method_of_a_task_without_a_reservation() {
    let try_deploy = |harness: &mut Harness, application: Application| {
        let plan = harness.plan_deploy(&application, DeployMode::Ordinary, &[])?;
        harness.perform_dry_run(&plan).map_err(|failure| failure.message)?;
        let backfill_count = plan.backfills.len();
        harness.install_application(plan.application);
        harness.finish_backfill().map(|()| backfill_count).map_err(|failure| failure.message)
    };
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    try_deploy(&mut harness, load_earlier_queue_application()).unwrap();
    let queue = harness.call_for_reference("createQueue", &[]);
    harness.call_on(queue, "enqueueTask", &[parse_json(r#""mail""#)]).unwrap();
    harness.call("sendMail", &[queue.into()]).unwrap();
    for other_method in ["second", "third", "fourth", "fifth"] {
        let result = try_deploy(&mut harness, build_queue_application("handleResult", other_method));
        assert!(result.as_ref().is_err_and(|message| message.contains("replyMethod=handleMail")), "{result:?}");
        try_deploy(&mut harness, build_queue_application("handleMail", other_method)).unwrap();
    }
    assert_eq!(try_deploy(&mut harness, build_queue_application("handleMail", "fifth")), Ok(0));

    let mut cluster = Cluster { harness, accepted_changes: Vec::new() };
    assert_eq!(run_tasks(&mut cluster, queue), ["mail", "reply"]);
    ["forwardOutcome", "handleMail"].into_iter().for_each(|method| deliver_messages(&mut cluster, method));
    try_deploy(&mut cluster.harness, build_queue_application("handleResult", "fifth")).unwrap();
}

#[test]
fn known_issue_a_task_of_cluster_version_1_that_follows_the_dry_run_loses_its_reply_method() {
    let plan_deploy =
        |harness: &Harness, application| harness.plan_deploy(&application, DeployMode::Ordinary, &[]).unwrap();
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    harness.install_application(plan_deploy(&harness, load_earlier_queue_application()).application);
    let queue = harness.call_for_reference("createQueue", &[]);
    let plan = plan_deploy(&harness, build_queue_application("handleResult", "first"));
    harness.perform_dry_run(&plan).unwrap();
    harness.call("sendMail", &[queue.into()]).unwrap();
    harness.install_application(plan.application);
    harness.finish_backfill().unwrap();

    let mut cluster = Cluster { harness, accepted_changes: Vec::new() };
    assert_eq!(run_tasks(&mut cluster, queue), ["reply"]);
    let (message, _) = cluster.harness.store.messages.pop().expect("the task leaves a message");
    expect_failure(cluster.deliver_message(message), ErrorCode::MethodNotAllowed, "handleMail");
}
