//! Deploys after which a worker claims a task of an earlier input type, because two queues share one class.

use crate::{cluster::*, harness::*};

const USER_TYPE: &str = "{ userId: string }";
const ADDRESS_TYPE: &str = "{ address: string }";
const USER_INPUT: &str = r#"{"userId": "ada"}"#;

fn format_queues(first_type: &str, second_type: &str) -> String {
    let members = format!(
        "createFirst() {{ return create(TaskQueue<{first_type}, string>, []); }}
         createSecond() {{ return create(TaskQueue<{second_type}, string>, []); }}"
    );
    format!("import {{ TaskQueue }} from 'vatline/tasks'; {}", format_item(&members))
}

/// Enqueues `USER_INPUT` in the first queue, and expects that `source` passes its dry run and leaves that task claimable.
fn expect_claim_of_earlier_input(mut cluster: Cluster, source: &str) {
    let item = cluster.create_item();
    let queue = cluster.harness.call_on(item, "createFirst", &[]).unwrap().as_reference().unwrap();
    cluster.harness.call_on(queue, "enqueueTask", &[parse_json(USER_INPUT)]).unwrap();
    cluster.check_deploy(source).unwrap();
    cluster.deploy(source);
    cluster.harness.finish_backfill().unwrap();
    for (message, _) in std::mem::take(&mut cluster.harness.store.messages) {
        if message.method == "endWait" {
            cluster.deliver_message(message).unwrap();
        }
    }
    let claim = cluster.harness.call_on(queue, "claimTasks", &[parse_json("1"), parse_json("1000")]).unwrap();
    assert_eq!(claim.to_json()["tasks"][0]["input"], parse_json(USER_INPUT).to_json());
}

#[test]
fn known_issue_a_confirmed_change_keeps_the_tasks_that_match_another_queue() {
    let mut cluster = Cluster::new(&format_queues(USER_TYPE, USER_TYPE));
    cluster.accepted_changes = vec!["TaskQueue.tasks".into()];
    expect_claim_of_earlier_input(cluster, &format_queues(ADDRESS_TYPE, USER_TYPE));
}

#[test]
fn known_issue_two_queues_exchange_their_inputs_without_a_confirmation() {
    let cluster = Cluster::new(&format_queues(USER_TYPE, ADDRESS_TYPE));
    expect_claim_of_earlier_input(cluster, &format_queues(ADDRESS_TYPE, USER_TYPE));
}
