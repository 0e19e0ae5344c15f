//! Routing, failover and the classification of errors, against mock nodes.

mod mock;
mod record;
mod watches;

use std::time::Duration;

use mock::{
    MockCluster,
    Role::{self, Deposed, Follower, Isolated, Leader, Paused, Refusing},
};
use tokio::{task::JoinSet, time::sleep};
use vatline_client::*;
use vatline_model::OverloadScope;
use vatline_model::{
    ClassId, ObjectId, Reference,
    admin::{
        AdminRequest,
        directory::{Application, DeployDescription, DirectoryRequest},
        transaction::TransactionRequest,
    },
};

const LED_BY_1: [Role; 3] = [Leader, Follower(Some(1)), Follower(Some(1))];
const LEADERLESS: [Role; 3] = [Follower(None); 3];

fn create_token(timeline: u32) -> Token {
    let reference =
        Reference { timeline: TimelineId(timeline), object: ObjectId([1; 12]), class: ClassId(1), facet: None };
    Token { reference, mac: [0; 16] }
}

async fn send_call(client: &Client) -> Result<Value, Error> {
    client.call(create_token(5), "echo", &[]).await
}

fn list_numbers(cluster: &MockCluster) -> Vec<u64> {
    let get_number = |id: &TransactionId| match id {
        TransactionId::Numbered { number, .. } => *number,
        TransactionId::Keyed(key) => panic!("unexpected key={key}"),
    };
    cluster.state.lock().calls.iter().map(|(_, call)| get_number(&call.id)).collect()
}

/// Sends a call to node 1 in `role`, then lets `inject_fault` run and node 3 take over.
async fn check_failover(role: Role, inject_fault: impl FnOnce(&MockCluster)) {
    let cluster = MockCluster::start(LED_BY_1).await;
    let client = cluster.create_client();
    assert_eq!(client.warm_connections().await, Ok(vec![]));
    cluster.set_roles([role, Follower(Some(1)), Follower(Some(1))]);
    let elect_leader = async {
        while cluster.list_receivers().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        inject_fault(&cluster);
        cluster.state.lock().roles[1..].copy_from_slice(&[Follower(Some(3)), Leader]);
    };
    assert_eq!(tokio::join!(send_call(&client), elect_leader).0, Ok(Value::Array(vec![])));
    assert_eq!((cluster.list_receivers(), list_numbers(&cluster)), (vec![1, 3], vec![0, 0]));
}

#[tokio::test]
async fn one_redirect_corrects_the_routes_of_all_timelines_that_left_the_node() {
    let cluster = MockCluster::start([Follower(Some(2)), Leader, Follower(Some(2))]).await;
    let client = cluster.create_client();
    assert_eq!(client.warm_connections().await, Ok(vec![]));
    for timeline in [5; 20].into_iter().chain(1..8) {
        client.call(create_token(timeline), "echo", &[]).await.unwrap();
    }
    assert_eq!(cluster.list_receivers().iter().filter(|&&node| node == 1).count(), 1);
}

#[tokio::test]
async fn call_finds_the_new_replicas_of_a_vat_whose_known_leader_is_cut_off() {
    let cluster = MockCluster::start([Leader, Follower(None), Follower(None)]).await;
    cluster.state.lock().replica_count = Some(1);
    let client = cluster.create_client();
    client.call(create_token(5), "echo", &[]).await.unwrap();
    cluster.state.lock().replica_count = Some(3);
    cluster.set_roles([Refusing(ErrorCode::TimelineUnavailable), Follower(None), Leader]);
    // A placement that is less than 400 ms old is not fetched again.
    for _ in 0..200 {
        if client.call(create_token(5), "echo", &[]).await.is_ok() {
            return assert_eq!(cluster.list_receivers().last(), Some(&3));
        }
        sleep(Duration::from_millis(50)).await;
    }
    panic!("every call was refused");
}

/// A search that waits takes at least 100 ms, so one faster call is a proof, however slow the machine makes the others.
#[tokio::test]
async fn search_does_not_wait_for_a_connection_to_a_leader_that_has_failed() {
    for _ in 0..30 {
        if measure_fastest_search().await < Duration::from_millis(100) {
            return;
        }
    }
    panic!("every search took its timeout");
}

async fn measure_fastest_search() -> Duration {
    let cluster = MockCluster::start([Paused, Leader, Follower(Some(2))]).await;
    let client = cluster.create_client();
    assert_eq!(client.warm_connections().await, Ok(vec![]));
    cluster.state.lock().silent_node = Some(1);
    cluster.state.lock().disconnecting_node = Some(1);
    let mut min_latency = Duration::MAX;
    for timeline in 1..8 {
        let start_time = std::time::Instant::now();
        client.call(create_token(timeline), "echo", &[]).await.unwrap();
        if timeline == 1 {
            // Until the reconnect delay has passed, the client does not dial.
            sleep(Duration::from_millis(60)).await;
        } else {
            min_latency = min_latency.min(start_time.elapsed());
        }
    }
    min_latency
}

#[tokio::test]
async fn call_survives_a_killed_leader() {
    check_failover(Paused, |cluster| cluster.kill_node(1)).await;
}

#[tokio::test]
async fn call_survives_a_paused_leader() {
    check_failover(Paused, |_| {}).await;
}

#[tokio::test]
async fn call_survives_an_isolated_leader() {
    check_failover(Isolated, |_| {}).await;
}

#[tokio::test]
async fn call_survives_a_deposed_leader() {
    check_failover(Deposed, |_| {}).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipelined_calls_get_their_own_results_and_gap_free_numbers() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let client = cluster.create_client();
    let mut calls = JoinSet::new();
    for index in 0..2000 {
        let client = client.clone();
        calls.spawn(async move {
            assert_eq!(client.call(create_token(5), "echo", &[index.into()]).await.unwrap()[0], index.into())
        });
    }
    calls.join_all().await;
    client.close().await;
    for mut numbers in [list_numbers(&cluster), cluster.state.lock().acknowledged.clone()] {
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(0..2000));
    }
}

#[tokio::test]
async fn hint_is_followed_and_remembered() {
    let cluster = MockCluster::start([Follower(Some(2)), Leader, Follower(Some(2))]).await;
    let client = cluster.create_client();
    client.warm_connections().await.unwrap();
    send_call(&client).await.unwrap();
    send_call(&client).await.unwrap();
    assert_eq!(cluster.list_receivers(), [1, 2, 2]);
    assert_eq!(cluster.state.lock().acknowledged, [0]);
}

#[tokio::test]
async fn timeline_without_a_leader_is_refused_until_it_returns() {
    let hint_cycle = [Follower(Some(2)), Follower(Some(1)), Follower(None)];
    for roles in [LEADERLESS, hint_cycle] {
        let cluster = MockCluster::start(roles).await;
        // With this timeout, only the detection of the outage ends the call.
        let client = cluster.create_client().with_timeout(Duration::MAX);
        for _ in 0..2 {
            let Err(Error::Refused(failure)) = send_call(&client).await else { panic!("expected a refusal") };
            assert_eq!(failure.code, ErrorCode::TimelineUnavailable);
            assert!(failure.message.contains("timeline=5"), "{failure}");
        }
        cluster.set_roles([Follower(None), Follower(None), Leader]);
        while send_call(&client).await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(list_numbers(&cluster).iter().all(|&number| number == 0), "a refused number is used again");
    }
}

#[tokio::test]
async fn call_that_may_have_been_proposed_is_never_refused() {
    let cluster = MockCluster::start([Deposed, Follower(None), Follower(None)]).await;
    let client = cluster.create_client();
    client.warm_connections().await.unwrap();
    let options = CallOptions { timeout: Some(Duration::from_secs(2)), ..CallOptions::default() };
    let mut call = client.prepare_call(create_token(5), "echo", &[], options).unwrap();
    let expected = Err(Error::Timeout { id: Some(call.id().clone()), timeout: Duration::from_secs(2) });
    assert_eq!(call.send().await, expected);
    cluster.set_roles(LED_BY_1);
    while send_call(&client).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
    for code in [ErrorCode::Overloaded, ErrorCode::TimelineUnavailable, ErrorCode::InvalidReference] {
        cluster.set_roles([Refusing(code); 3]);
        assert_eq!(call.send().await, expected);
        assert!(matches!(send_call(&client).await, Err(Error::Refused(failure)) if failure.code == code));
    }
    cluster.set_roles(LED_BY_1);
    assert_eq!(call.send().await, Ok(Some(Value::Array(vec![]))));
}

#[tokio::test]
async fn timeout_before_a_connection_does_not_blame_the_timeline() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let error = send_call(&cluster.create_client().with_timeout(Duration::ZERO)).await;
    assert!(matches!(error, Err(Error::Timeout { id: Some(_), .. })), "{error:?}");
}

#[tokio::test]
async fn query_that_times_out_on_the_node_is_a_timeout() {
    let cluster = MockCluster::start([Refusing(ErrorCode::Timeout); 3]).await;
    let error = cluster.create_client().query(create_token(5), "echo", &[]).await;
    assert_eq!(error, Err(Error::Timeout { id: None, timeout: DEFAULT_TIMEOUT }));
}

#[tokio::test]
async fn refusal_by_a_minority_is_not_reported() {
    let cluster = MockCluster::start([Refusing(ErrorCode::TimelineUnavailable), Leader, Follower(Some(2))]).await;
    let client = cluster.create_client();
    client.warm_connections().await.unwrap();
    assert!(send_call(&client).await.is_ok());
}

#[tokio::test]
async fn number_of_a_revealed_id_is_not_used_again() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let client = cluster.create_client();
    client.prepare_call(create_token(5), "echo", &[], CallOptions::default()).unwrap().id();
    send_call(&client).await.unwrap();
    assert_eq!(list_numbers(&cluster), [1]);
}

#[tokio::test]
async fn token_of_an_unknown_timeline_is_judged_by_a_node() {
    let cluster = MockCluster::start([Refusing(ErrorCode::InvalidReference); 3]).await;
    let error = cluster.create_client().call(create_token(u32::MAX), "echo", &[]).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::InvalidReference);
}

#[tokio::test]
async fn connection_errors_name_their_cause() {
    let (cluster, other_cluster) = (MockCluster::start(LED_BY_1).await, MockCluster::start(LED_BY_1).await);
    let wrong_credential = ClientConfig { operator_credential: Some("wrong".into()), ..cluster.config.clone() };
    let wrong_authority = ClientConfig { seeds: cluster.config.seeds.clone(), ..other_cluster.config.clone() };
    for (config, cause) in [(wrong_credential, "wrong credential"), (wrong_authority, "certificate")] {
        let error = send_call(&Client::new(config).unwrap()).await.unwrap_err();
        assert!(matches!(error, Error::Refused(_)) && error.to_string().contains(cause), "{error}");
    }
    assert!(cluster.list_receivers().is_empty());
}

#[tokio::test]
async fn configuration_loads_with_a_byte_order_mark_and_crlf() {
    let config = MockCluster::start(LED_BY_1).await.config;
    let directory = tempfile::tempdir().unwrap();
    let json = serde_json::to_string_pretty(&config).unwrap().replace('\n', "\r\n");
    std::fs::write(directory.path().join(CLIENT_CONFIG_FILE), format!("\u{feff}{json}")).unwrap();
    std::fs::write(directory.path().join(OPERATOR_CREDENTIAL_FILE), format!("{}\r\n", mock::CREDENTIAL)).unwrap();
    let expected = ClientConfig { operator_credential: Some(mock::CREDENTIAL.into()), ..config };
    assert_eq!(ClientConfig::load(directory.path()).unwrap(), expected);
}

#[tokio::test]
async fn refused_call_keeps_its_number_only_if_it_was_revealed() {
    let cluster = MockCluster::start([Role::Overloaded(OverloadScope::Method); 3]).await;
    let client = cluster.create_client();
    let prepare_call = || client.prepare_call(create_token(5), "echo", &[], CallOptions::default()).unwrap();
    let (mut revealed, mut waiting) = (prepare_call(), prepare_call());
    let revealed_id = revealed.id().clone();
    assert!(revealed.send().await.is_err() && waiting.send().await.is_err());

    cluster.set_roles(LED_BY_1);
    cluster.state.lock().calls.clear();
    for call in [&mut prepare_call(), &mut waiting, &mut revealed] {
        call.send().await.unwrap();
        assert_eq!(&cluster.state.lock().calls.last().unwrap().1.id, call.id());
    }
    assert_eq!(revealed.id(), &revealed_id);
    assert!(matches!(waiting.id(), TransactionId::Numbered { number: 2, .. }), "id={:?}", waiting.id());
}

#[tokio::test]
async fn retry_budget_limits_the_calls_of_an_overloaded_method() {
    let cluster = MockCluster::start([Role::Overloaded(OverloadScope::Method); 3]).await;
    let client = cluster.create_client();
    for _ in 0..200 {
        assert_eq!(send_call(&client).await.unwrap_err().get_retry_delay(), Some(Duration::from_secs(60)));
    }
    assert_eq!(cluster.list_receivers().len(), 9);

    cluster.set_roles(LED_BY_1);
    assert!(client.call(create_token(6), "echo", &[]).await.is_ok());
    assert!(client.call(create_token(5), "other", &[]).await.is_ok());
    assert!(send_call(&client).await.is_err());
    // A call that may be a repeat is always sent, and its answer earns tokens.
    let options = CallOptions { id: Some(TransactionId::Keyed("key".into())), ..CallOptions::default() };
    assert!(client.prepare_call(create_token(5), "echo", &[], options).unwrap().send().await.is_ok());
    for _ in 0..10 {
        assert!(send_call(&client).await.is_ok());
    }
}

#[tokio::test]
async fn budget_of_a_node_limits_new_keys_but_no_repeat_of_an_own_call() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let client = cluster.create_client();
    let prepare_call =
        |id| client.prepare_call(create_token(5), "echo", &[], CallOptions { id, ..CallOptions::default() }).unwrap();
    let mut finished_calls = [None, Some(TransactionId::Keyed("finished".into()))].map(prepare_call);
    for call in &mut finished_calls {
        call.send().await.unwrap();
    }
    cluster.set_roles([Role::Overloaded(OverloadScope::Node); 3]);
    for _ in 0..100 {
        assert!(prepare_call(Some(TransactionId::Keyed("refused".into()))).send().await.is_err());
    }
    assert_eq!(cluster.list_receivers().len(), 2 + 9);

    for call in &finished_calls {
        // The mock refuses even a repeat.
        assert!(prepare_call(Some(call.id().clone())).send().await.is_err());
    }
    assert_eq!(cluster.list_receivers().len(), 2 + 9 + 2);
}

fn prepare_call_with_id(client: &Client, id: Option<TransactionId>, timeout: Duration) -> PreparedCall {
    let options = CallOptions { id, timeout: Some(timeout), ..CallOptions::default() };
    client.prepare_call(create_token(5), "echo", &[], options).unwrap()
}

#[tokio::test]
async fn repeat_by_id_is_not_refused_while_an_earlier_copy_may_commit() {
    for id in [None, Some(TransactionId::Keyed("order".into()))] {
        let cluster = MockCluster::start([Isolated, Follower(Some(1)), Follower(Some(1))]).await;
        let client = cluster.create_client();
        let mut first = prepare_call_with_id(&client, id, Duration::MAX);
        let id = first.id().clone();
        let check_repeats = async || {
            while cluster.list_receivers().is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            for code in [ErrorCode::Overloaded, ErrorCode::TimelineUnavailable, ErrorCode::InvalidReference] {
                cluster.set_roles([Refusing(code); 3]);
                let answer = prepare_call_with_id(&client, Some(id.clone()), Duration::from_millis(300)).send().await;
                assert!(matches!(answer, Err(Error::Timeout { .. })), "{answer:?}");
            }
        };
        // The first copy is outstanding, and then abandoned.
        tokio::select! {
            answer = first.send() => panic!("unexpected answer={answer:?}"),
            () = check_repeats() => {}
        }
        drop(first);
        check_repeats().await;
        let other = prepare_call_with_id(&client, Some(TransactionId::Keyed("new".into())), Duration::MAX).send().await;
        assert!(matches!(other, Err(Error::Refused(_))), "{other:?}");
    }
}

#[tokio::test]
async fn missing_result_is_not_undefined() {
    let cluster = MockCluster::start([Role::Expired; 3]).await;
    let answer = send_call(&cluster.create_client()).await;
    assert!(answer.as_ref().is_err_and(|error| error.to_string().contains("has committed")), "{answer:?}");
}

#[tokio::test]
async fn repeat_of_a_numbered_id_asks_for_the_stored_result() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let id = prepare_call_with_id(&cluster.create_client(), None, DEFAULT_TIMEOUT).id().clone();
    prepare_call_with_id(&cluster.create_client(), Some(id), DEFAULT_TIMEOUT).send().await.unwrap();
    assert_eq!(cluster.state.lock().calls[0].1.kind, CallKind::Retained);
}

/// Repeats a call after refusals, for at most a minute.
async fn wait_for_commit(client: &Client) {
    let send_calls = async {
        while send_call(client).await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), send_calls).await.expect("a call commits");
}

#[tokio::test]
async fn client_leaves_a_seed_that_has_no_placement() {
    let cluster = MockCluster::start([Leader, Role::Outdated, Follower(Some(1))]).await;
    let config = ClientConfig { seeds: cluster.config.seeds[..1].into(), ..cluster.config.clone() };
    wait_for_commit(&Client::new(config).unwrap()).await;
}

#[tokio::test]
async fn seed_address_is_kept_after_a_disconnect() {
    let cluster = MockCluster::start([Follower(Some(2)), Leader, Follower(Some(2))]).await;
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.state.lock().seeds[1].address = silent_listener.local_addr().unwrap().to_string();
    let client = cluster.create_client();
    assert_eq!(client.warm_connections().await, Ok(vec![]));
    cluster.state.lock().disconnecting_node = Some(2);
    wait_for_commit(&client).await;
}

#[tokio::test]
async fn time_without_searches_is_no_outage() {
    for is_process_stalled in [false, true] {
        let cluster = MockCluster::start(LEADERLESS).await;
        let client = cluster.create_client().with_timeout(Duration::from_millis(300));
        client.warm_connections().await.unwrap();
        assert_eq!(send_call(&client).await.unwrap_err().code(), ErrorCode::Timeout);
        if is_process_stalled {
            std::thread::sleep(Duration::from_secs(2));
        } else {
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(send_call(&client).await.unwrap_err().code(), ErrorCode::Timeout);
    }
}

#[tokio::test]
async fn retry_of_a_dead_letter_is_refused_only_if_no_leader_may_have_proposed_it() {
    let refusing = Refusing(ErrorCode::InvalidRequest);
    let timeline = TimelineId(1);
    let request = AdminRequest::Transaction(TransactionRequest::ResolveDeadLetter {
        timeline,
        id: "0".into(),
        is_discarded: false,
    });
    for (first_role, expected) in [(refusing, ErrorCode::InvalidRequest), (Deposed, ErrorCode::Timeout)] {
        let cluster = MockCluster::start([first_role, refusing, Follower(Some(2))]).await;
        let client = cluster.create_client();
        client.warm_connections().await.unwrap();
        let error = client.send_admin_request::<()>(Destination::Leader(timeline), &request).await.unwrap_err();
        assert_eq!(error.code(), expected, "error={error}");
    }
}

#[tokio::test]
async fn key_that_no_leader_has_looked_up_is_unresolved() {
    let overloaded = [Role::Overloaded(OverloadScope::Node); 3];
    for (roles, code) in [(LEADERLESS, ErrorCode::TimelineUnavailable), (overloaded, ErrorCode::Overloaded)] {
        let cluster = MockCluster::start(roles).await;
        let client = cluster.create_client().with_timeout(Duration::MAX);
        // Uses up the retry budget.
        for _ in 0..20 {
            assert!(matches!(send_call(&client).await, Err(Error::Refused(failure)) if failure.code == code));
        }
        let answer =
            prepare_call_with_id(&client, Some(TransactionId::Keyed("order".into())), Duration::MAX).send().await;
        assert!(matches!(&answer, Err(Error::Unresolved(failure)) if failure.code == code), "{answer:?}");
    }
}

#[tokio::test]
async fn request_for_any_node_leaves_an_isolated_node() {
    let cluster = MockCluster::start([Leader, Role::Outdated, Role::Outdated]).await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(60));
    assert_eq!(client.warm_connections().await, Ok(vec![]));
    for _ in 0..3 {
        assert_eq!(client.send_admin_json(Destination::AnyNode, "{}".into()).await, Ok("1".into()));
    }
    cluster.set_roles([Role::Outdated; 3]);
    let error = client.send_admin_json(Destination::AnyNode, "{}".into()).await.unwrap_err();
    assert_eq!(error, Error::Refused(Failure::new(ErrorCode::TimelineUnavailable, "no directory")));
}

#[tokio::test]
async fn slow_upload_is_not_repeated() {
    let cluster = MockCluster::start([Leader; 3]).await;
    cluster.state.lock().admin_delay = Duration::from_secs(1);
    let answer = cluster.create_client().send_admin_json(Destination::AnyNode, " ".repeat(1 << 20)).await;
    assert_eq!((answer.map(drop), cluster.state.lock().admin_request_count), (Ok(()), 1));
}

#[tokio::test]
async fn idle_client_notices_the_end_of_an_outage() {
    let cluster = MockCluster::start(LEADERLESS).await;
    let client = cluster.create_client().with_timeout(Duration::MAX);
    assert_eq!(send_call(&client).await.unwrap_err().code(), ErrorCode::TimelineUnavailable);
    // The call's last search ends meanwhile.
    sleep(Duration::from_millis(500)).await;
    cluster.set_roles(LED_BY_1);
    let wait_for_probe = async {
        while cluster.state.lock().leader_probe_count == 0 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), wait_for_probe).await.expect("the client probes the leader");
    // Its response follows that of the probe.
    client.send_admin_json(Destination::Node(NodeId(1)), "{}".into()).await.unwrap();
    cluster.set_roles(LEADERLESS);
    let error = send_call(&client.with_timeout(Duration::from_millis(300))).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Timeout);
}

#[tokio::test]
async fn requests_pass_through_a_node_that_is_no_replica() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.state.lock().seeds[0].address = silent_listener.local_addr().unwrap().to_string();
    cluster.state.lock().replica_count = Some(1);
    wait_for_commit(&cluster.create_client()).await;
}

#[tokio::test]
async fn requests_pass_around_a_cut_link() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.state.lock().seeds[0].address = silent_listener.local_addr().unwrap().to_string();
    wait_for_commit(&cluster.create_client()).await;
    assert_eq!(
        cluster.create_client().send_admin_json(Destination::Node(NodeId(1)), "{}".into()).await,
        Ok("1".into())
    );
}

#[tokio::test]
async fn call_commits_after_the_clock_of_the_client_has_paused() {
    let cluster = MockCluster::start([Leader, Follower(Some(1)), Follower(Some(1))]).await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(60));
    send_call(&client).await.unwrap();
    cluster.state.lock().clock_offset_ms = 3_600_000;
    send_call(&client).await.unwrap();
    assert_ne!(cluster.state.lock().expired_call_count, 0);
}

#[tokio::test]
async fn key_that_an_overloaded_node_refuses_is_unresolved() {
    let cluster = MockCluster::start([Role::Overloaded(OverloadScope::Node); 3]).await;
    let id = Some(TransactionId::Keyed("order".into()));
    let error = prepare_call_with_id(&cluster.create_client(), id, Duration::MAX).send().await.unwrap_err();
    assert!(matches!(error, Error::Unresolved(_)) && error.get_retry_delay().is_some(), "{error:?}");
}

#[tokio::test]
async fn upload_acknowledgement_does_not_replace_an_announced_address() {
    let cluster = MockCluster::start([Role::Leader; 3]).await;
    let (client, seed) = (cluster.create_client(), cluster.state.lock().seeds.remove(0));
    let announcement = vatline_model::client::Topology { nodes: vec![(seed.id, seed.address)], ..Default::default() };
    cluster.state.lock().notifications = vec![announcement, Default::default()];
    client.send_admin_json(Destination::AnyNode, "{}".into()).await.unwrap();
    assert_eq!(client.send_admin_json(Destination::Node(seed.id), "{}".into()).await, Ok("1".into()));
}

#[test]
fn request_continues_after_the_loss_of_its_relay() {
    let (sender, receiver) = std::sync::mpsc::channel();
    let send_requests = async {
        let cluster = MockCluster::start(LED_BY_1).await;
        let client = cluster.create_client();
        cluster.kill_node(1);
        let send_request = || client.send_admin_json(Destination::Node(NodeId(1)), "{}".into());
        for relay in [2, 3, 2, 3] {
            send_request().await?;
            cluster.state.lock().disconnecting_node = Some(relay);
        }
        send_request().await
    };
    // A task that never yields also stops the timers of its runtime.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || sender.send(runtime.block_on(send_requests)));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(Ok("1".into())));
}

#[tokio::test]
async fn deploy_whose_credential_is_retired_is_refused_only_before_it_is_sent() {
    for accepted_count in [0, 1, 2] {
        let (cluster, mut request_count) = (MockCluster::start(LED_BY_1).await, 0);
        let members = cluster.describe_members();
        cluster.state.lock().admin_handler = Some(Box::new(move |_, request| {
            if accepted_count > 0 && matches!(request, AdminRequest::Directory(DirectoryRequest::ConfirmMembers)) {
                return Ok(members.clone());
            }
            request_count += 1;
            match request_count {
                _ if request_count > accepted_count => Err(Failure::new(ErrorCode::PermissionDenied, "retired")),
                1 => Ok(serde_json::Value::Null),
                _ => Err(Failure::new(ErrorCode::Timeout, "the deploy may take effect")),
            }
        }));
        let application = Application { bundle: Default::default(), classes: Vec::new(), root_class: "Root".into() };
        let error = cluster.create_client().deploy(application).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::PermissionDenied);
        assert_eq!(matches!(error, Error::Refused(_)), accepted_count == 0, "accepted_count={accepted_count}");
    }
}

#[tokio::test]
async fn deploy_expects_no_version_from_a_node_that_is_cut_off_from_the_directory() {
    let (cluster, mut isolated_node) = (MockCluster::start(LED_BY_1).await, None);
    let members = cluster.describe_members();
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| {
        let is_isolated = *isolated_node.get_or_insert(node) == node;
        match request {
            AdminRequest::Directory(DirectoryRequest::DescribeDeploy) => {
                let version = if is_isolated { 1 } else { 2 };
                Ok(serde_json::json!(DeployDescription {
                    version: vatline_model::DeployNumber(version),
                    root: create_token(1).reference,
                    classes: vec![vatline_model::admin::directory::Class {
                        name: "Root".into(),
                        id: ClassId(1),
                        version
                    }],
                    migration_state: Default::default(),
                }))
            }
            _ if is_isolated => Err(Failure::new(ErrorCode::TimelineUnavailable, "no directory")),
            AdminRequest::Directory(DirectoryRequest::Deploy { options, .. }) => Err(Failure::new(
                ErrorCode::InvalidRequest,
                format!("version={}", options.expected_versions.unwrap()["Root"]),
            )),
            _ => Ok(members.clone()),
        }
    }));
    let application = Application { bundle: Default::default(), classes: Vec::new(), root_class: "Root".into() };
    let error = cluster.create_client().deploy(application).await.unwrap_err();
    assert!(error.to_string().contains("version=2"), "{error}");
}

#[tokio::test]
async fn slow_handshakes_of_a_distant_client_are_no_outage() {
    let cluster = MockCluster::start(LED_BY_1).await;
    cluster.state.lock().handshake_delays = [Duration::from_millis(600); 2];
    assert_eq!(send_call(&cluster.create_client()).await, Ok(Value::Array(vec![])));
}

#[tokio::test]
async fn a_pause_in_the_first_handshakes_hides_no_outage() {
    let cluster = MockCluster::start(LEADERLESS).await;
    cluster.state.lock().handshake_delays = [Duration::from_secs(3), Duration::ZERO];
    let client = cluster.create_client().with_timeout(Duration::from_secs(60));
    // Eight such handshakes take 24 s.
    let result = tokio::time::timeout(Duration::from_secs(22), send_call(&client)).await.unwrap();
    assert!(matches!(result, Err(Error::Refused(failure)) if failure.code == ErrorCode::TimelineUnavailable));
}
