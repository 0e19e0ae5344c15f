//! Deploys, and life without the directory.

use bytes::Bytes;
use rand::Rng;
use vatline_bundle::{Bundle, Declaration, Method, Module, Schema, SourceMap};
use vatline_model::{admin::directory::*, *};

use crate::harness::{Cluster, SECOND};

/// The first of `class_names` is the root class.
fn build_request(id: u64, bundle: &'static str, class_names: &[&str]) -> DirectoryRequest {
    let classes = class_names
        .iter()
        .map(|&name| Class { name: name.into(), id: ClassId(name.len() as u32), version: 1 })
        .collect();
    let application = Application { bundle: bundle.into(), classes, root_class: class_names[0].into() };
    DirectoryRequest::Deploy { id, previous: None, application, options: Default::default() }
}

fn deploy(cluster: &mut Cluster, bundle: &'static str, class_names: &[&str]) -> Result<DeployReply, Failure> {
    let id = cluster.rng.random();
    cluster.ask(build_request(id, bundle, class_names))
}

fn assert_installed(cluster: &mut Cluster, number: u32, bundle: &'static str) {
    for node in cluster.get_running_nodes() {
        assert_eq!(cluster.get_process(node).bundle, Some((DeployNumber(number), Bytes::from(bundle))), "node={node}");
    }
}

pub fn write_class_count(cluster: &mut Cluster, vat: TimelineId, class: &str, count: i64) {
    let row = Row::default().with_changes([(class.as_bytes(), Some(&encode_counter(count)[..]))]);
    assert!(cluster.write_row(vat, Key::new(KeySpace::ClassCount), row));
}

pub fn set_class_count(cluster: &mut Cluster, vat: TimelineId, class: &str, count: i64) {
    write_class_count(cluster, vat, class, count);
    cluster.run_for(SECOND);
}

#[test]
fn a_deploy_returns_when_every_reachable_node_has_it() {
    let mut cluster = Cluster::start(30, 1);
    let first = deploy(&mut cluster, "one", &["Root"]).unwrap();
    assert_eq!((first.version, first.root.reference.class), (DeployNumber(1), ClassId(4)));
    assert_installed(&mut cluster, 1, "one");

    cluster.fault_ratio = 0.05;
    cluster.crash_node(NodeId(7));
    let second = deploy(&mut cluster, "two", &["Root", "Account"]).unwrap();
    assert_eq!((second.version, second.root, second.unreachable_nodes), (DeployNumber(2), first.root, vec![NodeId(7)]));
    assert_installed(&mut cluster, 2, "two");
    cluster.start_node(NodeId(7));
    cluster.wait_until(2 * SECOND, |cluster| cluster.get_process(NodeId(7)).directory.is_ready());
    assert_installed(&mut cluster, 2, "two");
}

#[test]
fn concurrent_deploys_get_distinct_versions_and_one_root() {
    let mut cluster = Cluster::start(5, 2);
    cluster.fault_ratio = 0.1;
    let requests: Vec<_> =
        (1..=5).map(|id| cluster.send_request(NodeId(id), build_request(id.into(), "code", &["Root"]))).collect();
    let mut replies: Vec<DeployReply> = requests.into_iter().map(|id| cluster.wait_for_reply(id).unwrap()).collect();
    replies.sort_by_key(|reply| reply.version);
    assert!(replies.iter().all(|reply| reply.root == replies[0].root));
    assert!(replies.windows(2).all(|pair| pair[0].version < pair[1].version));
    cluster.run_for(10 * SECOND);
    assert_installed(&mut cluster, replies[4].version.0, "code");
}

#[test]
fn a_repeated_request_is_one_deploy() {
    let mut cluster = Cluster::start(5, 7);
    for version in [1, 2] {
        let request = build_request(version.into(), "code", &["Root"]);
        let request_ids: Vec<_> = (1..=5).map(|id| cluster.send_request(NodeId(id), request.clone())).collect();
        for request_id in request_ids {
            assert_eq!(cluster.wait_for_reply::<DeployReply>(request_id).unwrap().version, DeployNumber(version));
        }
        assert_eq!(cluster.ask::<DeployReply>(request).unwrap().version, DeployNumber(version));
        assert_installed(&mut cluster, version, "code");
    }
}

#[test]
fn a_deploy_that_would_orphan_objects_is_refused() {
    let mut cluster = Cluster::start(9, 3);
    deploy(&mut cluster, "one", &["Root", "Account", "Unused"]).unwrap();
    let vat = cluster.create_vats(NodeId(1), 40, None)[33];
    set_class_count(&mut cluster, vat, "Account", 2);
    let failure = deploy(&mut cluster, "two", &["Root"]).unwrap_err();
    assert!(failure.message.starts_with("the deploy drops class Account, which"), "{failure}");
    let failure = deploy(&mut cluster, "two", &["Account", "Root", "Unused"]).unwrap_err();
    assert!(failure.message.contains("class Root") && failure.message.contains("class Account"), "{failure}");

    let hosts = cluster.get_replicas(vat);
    hosts[..2].iter().for_each(|&node| cluster.crash_node(node));
    assert_eq!(deploy(&mut cluster, "two", &["Root"]).unwrap_err().code, ErrorCode::TimelineUnavailable);
    hosts[..2].iter().for_each(|&node| cluster.start_node(node));
    cluster.wait_until_healthy(10 * SECOND);
    assert_installed(&mut cluster, 1, "one");

    set_class_count(&mut cluster, vat, "Account", 0);
    assert_eq!(deploy(&mut cluster, "two", &["Root"]).unwrap().orphaned_classes, [""; 0]);
    assert_installed(&mut cluster, 2, "two");
}

#[test]
fn a_failed_installation_is_reported() {
    let reply = deploy(&mut Cluster::start(3, 4), "invalid", &["Root"]).unwrap();
    assert_eq!(reply.version, DeployNumber(1));
    assert_eq!(reply.installation_error.unwrap(), "node=1 cannot install it: no syntax");
}

#[test]
fn nodes_restart_with_placement_and_code_while_the_directory_is_down() {
    let mut cluster = Cluster::start(9, 5);
    deploy(&mut cluster, "one", &["Root"]).unwrap();
    let mut vats = cluster.create_vats(NodeId(1), 300, None);
    let lost_nodes = cluster.get_replicas(TimelineId::DIRECTORY)[..3].to_vec();
    (1..=9).for_each(|id| cluster.crash_node(NodeId(id)));
    (1..=9).map(NodeId).filter(|node| !lost_nodes.contains(node)).for_each(|node| cluster.start_node(node));
    cluster.run_for(SECOND / 1000);
    assert_installed(&mut cluster, 1, "one");

    vats.retain(|&vat| cluster.get_replicas(vat).iter().filter(|node| lost_nodes.contains(node)).count() <= 1);
    assert!(vats.len() > 100);
    for vat in vats {
        assert!(!cluster.read_row(vat, &Key::new(KeySpace::VatClaim)).is_empty());
    }
    assert_eq!(deploy(&mut cluster, "two", &["Root"]).unwrap_err().code, ErrorCode::TimelineUnavailable);

    let (node, now) = (cluster.get_gateway(), cluster.now());
    cluster.get_process(node).directory.check_for_deploy(now);
    cluster.run_for(SECOND * 11 / 10);
    assert_eq!(cluster.get_process(node).checked_deploys, [DeployNumber(1)]);
}

#[test]
fn a_node_that_missed_a_deploy_finds_it_on_request() {
    let mut cluster = Cluster::start(9, 6);
    let node = NodeId(9);
    cluster.partition(&[node]);
    deploy(&mut cluster, "one", &["Root"]).unwrap();
    cluster.partition(&[]);
    let now = cluster.now();
    cluster.get_process(node).directory.check_for_deploy(now);
    cluster.wait_until(SECOND, |cluster| !cluster.get_process(node).checked_deploys.is_empty());
    assert_eq!(cluster.get_process(node).checked_deploys, [DeployNumber(1)]);
    assert_installed(&mut cluster, 1, "one");
}

#[test]
fn a_deploy_cannot_lower_the_version_of_a_class() {
    let mut cluster = Cluster::start(3, 8);
    let mut deploy_version = |id, version| {
        let classes = vec![Class { name: "Root".into(), id: ClassId(4), version }];
        let application = Application { bundle: "code".into(), classes, root_class: "Root".into() };
        cluster
            .ask::<DeployReply>(DirectoryRequest::Deploy {
                id,
                previous: None,
                application,
                options: Default::default(),
            })
            .map(|reply| reply.version)
    };
    assert_eq!(deploy_version(1, 2), Ok(DeployNumber(1)));
    let failure = deploy_version(2, 1).unwrap_err();
    assert!(failure.message.starts_with("the deploy lowers Root.version from 2 to 1"), "{failure}");
    assert_eq!(deploy_version(3, 2), Ok(DeployNumber(2)));
    assert_eq!(deploy_version(4, 3), Ok(DeployNumber(3)));
}

pub fn count_retirements(cluster: &mut Cluster, class: &str) -> usize {
    let nodes = cluster.get_running_nodes().into_iter();
    nodes.filter(|&node| cluster.get_process(node).directory.is_class_retired(class.as_bytes())).count()
}

#[test]
fn a_dropped_class_is_retired_before_the_deploy_and_its_prepared_objects_are_found() {
    let mut cluster = Cluster::start(5, 9);
    deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
    let (vat, prepared_key) = (TimelineId(2), Key::new(KeySpace::Prepared).with_suffix(b"attempt"));
    assert!(cluster.write_row(vat, prepared_key.clone(), Row::from_value(b"creates an account")));
    let request = cluster.send_request(NodeId(1), build_request(1, "two", &["Root"]));
    cluster.wait_until(SECOND, |cluster| count_retirements(cluster, "Account") == 5);
    assert_eq!(count_retirements(&mut cluster, "Root"), 0);

    cluster.run_for(SECOND);
    set_class_count(&mut cluster, vat, "Account", 1);
    assert!(cluster.write_row(vat, prepared_key, Row::default()));
    let failure = cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
    assert!(failure.message.starts_with("the deploy drops class Account, which"), "{failure}");
    assert_eq!(count_retirements(&mut cluster, "Account"), 0);
    assert_installed(&mut cluster, 1, "one");

    set_class_count(&mut cluster, vat, "Account", 0);
    deploy(&mut cluster, "two", &["Root"]).unwrap();
    assert_eq!(count_retirements(&mut cluster, "Account"), 5);
    deploy(&mut cluster, "three", &["Root", "Account"]).unwrap();
    assert_eq!(count_retirements(&mut cluster, "Account"), 0);
}

fn build_sender_request(id: u64, method_name: &str) -> DirectoryRequest {
    let application = build_sender_application(method_name);
    DirectoryRequest::Deploy { id, previous: None, application, options: Default::default() }
}

/// Returns code that sends messages, and whose root class has only `method_name`.
pub fn build_sender_application(method_name: &str) -> Application {
    let class = vatline_bundle::Class {
        name: "Root".into(),
        id: ClassId(4),
        parent: None,
        module_index: 0,
        export_name: String::new(),
        methods: vec![Method { name: method_name.into(), parameters: Vec::new(), rest: None, query_refusal: None }],
        fields: Vec::new(),
    };
    let bundle = Bundle {
        modules: vec![Module {
            name: "app.ts".into(),
            code: "send".into(),
            source_map: SourceMap { mappings: Vec::new() },
        }],
        root_class: class.id,
        classes: vec![class],
        guards: Vec::new(),
        schema: Schema { declarations: vec![Declaration::default()], ..Schema::default() },
        has_library_state: false,
    };
    bundle.to_application()
}

#[test]
fn a_removed_method_is_retired_before_the_deploy_and_its_pending_messages_are_found() {
    let mut cluster = Cluster::start(5, 9);
    let target = cluster.ask::<DeployReply>(build_sender_request(1, "pay")).unwrap().root.reference;
    let build_message = |method: &str, deploy| Message {
        target,
        method: method.into(),
        arguments: Bytes::new(),
        deploy: DeployNumber(deploy),
    };
    let encode_row = |method| Row::from_value(&postcard::to_extend(&build_message(method, 1), Vec::new()).unwrap());
    let is_retired = |cluster: &mut Cluster, deploy| {
        cluster.get_process(NodeId(3)).directory.is_message_retired(&build_message("pay", deploy))
    };
    let (vat, prepared_key) = (TimelineId(2), Key::new(KeySpace::Prepared).with_suffix(b"attempt"));
    for (id, space) in [(2, KeySpace::Timer), (3, KeySpace::Outbox)] {
        let get_key = |index: u32| Key::new(space).with_suffix(&index.to_be_bytes());
        (0..3000).for_each(|index| assert!(cluster.write_row(vat, get_key(index), encode_row("other"))));
        assert!(cluster.write_row(vat, prepared_key.clone(), Row::from_value(b"sends a message")));
        let request = cluster.send_request(NodeId(1), build_sender_request(id, "payRoyalty"));
        cluster.wait_until(SECOND, |cluster| is_retired(cluster, 1));
        cluster.run_for(SECOND);
        assert!(cluster.write_row(vat, get_key(3000), encode_row("pay")));
        assert!(cluster.write_row(vat, prepared_key.clone(), Row::default()));
        let failure = cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
        assert!(failure.message.starts_with("the deploy removes Root.pay, but"), "{failure}");
        assert!(!is_retired(&mut cluster, 1));
        assert!(cluster.write_row(vat, get_key(3000), Row::default()));
    }
    cluster.ask::<DeployReply>(build_sender_request(4, "payRoyalty")).unwrap();
    assert!(is_retired(&mut cluster, 1) && !is_retired(&mut cluster, 2));
}

#[test]
fn a_deploy_does_not_rely_on_the_message_search_of_a_deposed_leader() {
    let mut cluster = Cluster::start(7, 9);
    let target = cluster.ask::<DeployReply>(build_sender_request(1, "pay")).unwrap().root.reference;
    cluster.run_for(3 * SECOND);
    // A node searches this vat last, so no other vat makes the deploy wait for the successor.
    let vat = TimelineId(cluster.get_status().timeline_count - 1);
    let deposed_leader = cluster.find_leader(vat).unwrap();
    cluster.get_process(deposed_leader).is_replication_paused = true;
    cluster.wait_until(5 * SECOND, |cluster| cluster.find_leader(vat).is_some());
    // The successor needs more than one poll interval for these rows.
    for index in 0..120_000_u32 {
        let key = Key::new(KeySpace::Timer).with_suffix(&index.to_be_bytes());
        assert!(cluster.write_row(vat, key, Row::from_value(b"x")));
    }
    let message = Message { target, method: "pay".into(), arguments: Bytes::new(), deploy: DeployNumber(1) };
    let row = Row::from_value(&postcard::to_stdvec(&message).unwrap());
    assert!(cluster.write_row(vat, Key::new(KeySpace::Outbox).with_suffix(b"message"), row));
    cluster.run_for(SECOND / 10);
    let request = cluster.send_request(cluster.find_leader(vat).unwrap(), build_sender_request(2, "payRoyalty"));
    let failure = cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
    assert!(failure.message.starts_with("the deploy removes Root.pay, but"), "{failure}");
}

#[test]
fn a_refused_deploy_ends_only_its_own_retirement() {
    let mut cluster = Cluster::start(5, 9);
    deploy(&mut cluster, "one", &["Root", "Account", "Invoice"]).unwrap();
    let (vat, prepared_key) = (TimelineId(2), Key::new(KeySpace::Prepared).with_suffix(b"attempt"));
    assert!(cluster.write_row(vat, prepared_key, Row::from_value(b"creates no object")));
    let refused_request = cluster.send_request(NodeId(1), build_request(1, "two", &["Root"]));
    cluster.run_for(SECOND / 10);
    cluster.send_request(NodeId(2), build_request(2, "three", &["Root", "Invoice"]));
    cluster.run_for(SECOND);
    write_class_count(&mut cluster, TimelineId(3), "Invoice", 1);
    // The other deploy repeats its retirement only for as long as it searches, so no gap is allowed.
    for _ in 0..100 {
        cluster.run_for(SECOND / 100);
        assert_eq!(count_retirements(&mut cluster, "Account"), 5);
    }
    assert_eq!(count_retirements(&mut cluster, "Invoice"), 0);
    cluster.wait_for_reply::<DeployReply>(refused_request).unwrap_err();
}

/// Starts a deploy that drops `Account`, and that waits for a prepared attempt in timeline 2. Returns its request id.
fn start_blocked_deploy(cluster: &mut Cluster) -> u64 {
    deploy(cluster, "one", &["Root", "Account"]).unwrap();
    let prepared_key = Key::new(KeySpace::Prepared).with_suffix(b"attempt");
    assert!(cluster.write_row(TimelineId(2), prepared_key, Row::from_value(b"creates no account")));
    let request = cluster.send_request(NodeId(1), build_request(1, "two", &["Root"]));
    cluster.run_for(SECOND);
    request
}

fn is_retired_at_leader(cluster: &mut Cluster, vat: TimelineId) -> bool {
    cluster.wait_until(5 * SECOND, |cluster| cluster.find_leader(vat).is_some());
    cluster.run_for(SECOND / 10);
    cluster.get_process(cluster.find_leader(vat).unwrap()).directory.is_class_retired(b"Account")
}

pub fn deactivate_vat(cluster: &mut Cluster, vat: TimelineId) {
    cluster.wait_until(5 * SECOND, |cluster| {
        let leader = cluster.find_leader(vat);
        leader.inspect(|&node| cluster.get_process(node).replicator.deactivate_timeline(vat, None)).is_none()
    });
}

/// Returns whether the first leader of `vat` starts with `Account` retired.
fn activate_vat(cluster: &mut Cluster, vat: TimelineId) -> bool {
    let (node, deadline) = (cluster.get_replicas(vat)[0], cluster.time + 5 * SECOND);
    cluster.get_process(node).replicator.activate_timeline(vat);
    while cluster.find_leader(vat) != Some(node) {
        assert!(cluster.time < deadline);
        cluster.run_for(SECOND / 1000);
    }
    cluster.get_process(node).directory.is_class_retired(b"Account")
}

#[test]
fn an_idle_vat_does_not_renew_the_retirement_of_a_refused_deploy() {
    let mut cluster = Cluster::start(3, 10);
    let mut vats = cluster.create_vats(NodeId(1), 12, None);
    vats.retain(|&vat| vat != TimelineId(2) && cluster.get_replicas(vat)[0] == NodeId(2));
    let request = start_blocked_deploy(&mut cluster);
    vats.iter().for_each(|&vat| deactivate_vat(&mut cluster, vat));
    cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
    // A node asks the directory once.
    activate_vat(&mut cluster, vats[0]);
    cluster.run_for(SECOND / 50);
    assert_eq!(count_retirements(&mut cluster, "Account"), 0);
    assert!(!activate_vat(&mut cluster, vats[1]));

    assert!(cluster.write_row(TimelineId(2), Key::new(KeySpace::Prepared).with_suffix(b"attempt"), Row::default()));
    deploy(&mut cluster, "two", &["Root"]).unwrap();
    assert_eq!(count_retirements(&mut cluster, "Account"), 3);
}

#[test]
fn a_retirement_survives_a_restart_of_every_node_and_then_expires() {
    let mut cluster = Cluster::start(5, 10);
    start_blocked_deploy(&mut cluster);
    let restart_nodes = |cluster: &mut Cluster| {
        (1..=5).for_each(|id| cluster.crash_node(NodeId(id)));
        (1..=5).for_each(|id| cluster.start_node(NodeId(id)));
    };
    let vats = (1..=5).map(TimelineId);
    restart_nodes(&mut cluster);
    assert!(vats.clone().all(|vat| is_retired_at_leader(&mut cluster, vat)));

    cluster.run_for(90 * SECOND);
    assert_eq!(count_retirements(&mut cluster, "Account"), 0);
    restart_nodes(&mut cluster);
    assert!(!vats.clone().any(|vat| is_retired_at_leader(&mut cluster, vat)));
}

#[test]
fn a_retirement_ends_only_if_the_directory_confirms_that_no_deploy_has_followed() {
    let mut cluster = Cluster::start(5, 10);
    start_blocked_deploy(&mut cluster);
    cluster.partition(&[NodeId(5)]);
    cluster.run_for(90 * SECOND);
    assert!(cluster.get_process(NodeId(5)).directory.is_class_retired(b"Account"));
    cluster.partition(&[]);
    cluster.wait_until(90 * SECOND, |cluster| count_retirements(cluster, "Account") == 0);
}

#[test]
fn a_dropped_class_stays_retired() {
    let mut cluster = Cluster::start(5, 10);
    deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
    deploy(&mut cluster, "two", &["Root"]).unwrap();
    cluster.run_for(90 * SECOND);
    (1..=5).for_each(|id| cluster.crash_node(NodeId(id)));
    (1..=5).for_each(|id| cluster.start_node(NodeId(id)));
    assert!((1..=5).all(|vat| is_retired_at_leader(&mut cluster, TimelineId(vat))));
}

/// Pauses the deploying node around the end of its search, until the other nodes have ended their retirements.
#[test]
fn a_deploy_searches_again_if_a_retirement_has_ended_after_its_search() {
    for (index, delay) in (195..230).map(|delay_ms| SECOND / 1000 * delay_ms).enumerate() {
        let mut cluster = Cluster::start(5, 11);
        deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
        let request = cluster.send_request(NodeId(5), build_request(1, "two", &["Root"]));
        cluster.run_for(delay);
        cluster.get_process(NodeId(5)).is_paused = true;
        cluster.run_for(SECOND / 10);
        if cluster.get_process(NodeId(1)).directory.get_report().deploy == 2 {
            assert!(index > 0, "the sweep starts after the end of the search");
            return;
        }
        cluster.wait_until(300 * SECOND, |cluster| {
            (1..=4).all(|id| !cluster.get_process(NodeId(id)).directory.is_class_retired(b"Account"))
        });
        set_class_count(&mut cluster, TimelineId(1), "Account", 1);
        cluster.get_process(NodeId(5)).is_paused = false;
        cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
        assert_installed(&mut cluster, 1, "one");
    }
    panic!("the sweep missed the end of the search");
}

#[test]
fn a_deploy_that_drops_a_class_ends_while_vats_are_being_added() {
    let mut cluster = Cluster::start(5, 12);
    deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
    let start_time = cluster.time;
    let request = cluster.send_request(NodeId(1), build_request(1, "two", &["Root"]));
    while cluster.get_process(NodeId(2)).directory.get_report().deploy < 2 {
        assert!(cluster.time < start_time + 3 * SECOND);
        cluster.get_process(NodeId(2)).directory.take_spare_vat(None);
        cluster.run_for(SECOND / 1000);
    }
    cluster.wait_for_reply::<DeployReply>(request).unwrap();
}

/// Pauses the deploying node at each millisecond around the end of its search. The leader of a vat that is added then
/// could have restarted, and would know of no retirement.
#[test]
fn a_deploy_searches_again_if_a_vat_was_added_after_its_search() {
    let mut stored_count = 0;
    let delays = (195..230).map(|delay_ms| SECOND / 1000 * delay_ms);
    for delay in delays.clone() {
        let mut cluster = Cluster::start(5, 11);
        deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
        let (gateway, node) = (cluster.find_leader(TimelineId::DIRECTORY).unwrap(), NodeId(5));
        let request = cluster.send_request(node, build_request(1, "two", &["Root"]));
        cluster.run_for(delay);
        cluster.get_process(node).is_paused = true;
        cluster.run_for(SECOND / 10);
        let report = cluster.get_process(gateway).directory.get_report();
        if report.deploy == 2 {
            stored_count += 1;
            continue;
        }
        let vat = cluster.create_vats(gateway, report.timeline_count as usize, None).into_iter().max().unwrap();
        assert!(u64::from(vat.0) >= report.timeline_count);
        set_class_count(&mut cluster, vat, "Account", 1);
        cluster.get_process(node).is_paused = false;
        let failure = cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
        assert!(failure.message.starts_with("the deploy drops class Account, which"), "delay={delay:?}: {failure}");
    }
    assert!((1..delays.len()).contains(&stored_count), "the sweep missed the end of the search");
}

#[test]
fn the_leader_ignores_the_commands_of_a_credential_that_it_has_retired() {
    let mut cluster = Cluster::start(3, 1);
    deploy(&mut cluster, "one", &["Root"]).unwrap();
    cluster.run_for(10 * SECOND);
    let leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
    let outdated_node = NodeId(leader.0 % 3 + 1);
    for node in cluster.get_running_nodes().into_iter().filter(|&node| node != outdated_node) {
        cluster.get_process(node).directory.set_accepted_credentials(vec![vatline_directory::CredentialId([1; 32])]);
    }
    for request in [build_request(2, "two", &["Root"]), DirectoryRequest::AddNode(crate::harness::build_member(4))] {
        let request_id = cluster.send_request(outdated_node, request);
        let failure = cluster.wait_for_reply::<serde_json::Value>(request_id).unwrap_err();
        assert_eq!(failure.code, ErrorCode::TimelineUnavailable);
    }
    assert_installed(&mut cluster, 1, "one");
    assert_eq!(cluster.get_status().nodes.len(), 3);
}

#[test]
fn a_paused_node_does_not_repeat_a_deploy_on_top_of_a_later_one() {
    for delay_ms in 0..12 {
        let mut cluster = Cluster::start(5, 7);
        let request = build_request(1, "one", &["Root"]);
        let request_id = cluster.send_request(NodeId(5), request.clone());
        cluster.run_for(SECOND / 1000 * delay_ms);
        cluster.get_process(NodeId(5)).is_paused = true;
        assert_eq!(cluster.ask::<DeployReply>(request).unwrap().version, DeployNumber(1));
        deploy(&mut cluster, "two", &["Root"]).unwrap();
        cluster.get_process(NodeId(5)).is_paused = false;
        let reply = cluster.wait_for_reply::<DeployReply>(request_id).unwrap();
        assert_eq!(reply.version, DeployNumber(1), "delay_ms={delay_ms}");
        cluster.run_for(10 * SECOND);
        assert_installed(&mut cluster, 2, "two");
    }
}

#[test]
fn a_late_copy_of_a_refused_deploy_is_refused() {
    let mut cluster = Cluster::start(3, 7);
    deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
    for (object_count, expected) in [(1, "the deploy drops class Account"), (0, "an earlier copy of this deploy")] {
        set_class_count(&mut cluster, TimelineId(1), "Account", object_count);
        let failure = cluster.ask::<DeployReply>(build_request(1, "two", &["Root"])).unwrap_err();
        assert!(failure.message.starts_with(expected), "{failure}");
    }
    assert_installed(&mut cluster, 1, "one");
    deploy(&mut cluster, "two", &["Root"]).unwrap();
}

#[test]
fn a_deploy_that_outlives_its_sender_does_not_replace_a_later_one() {
    for delay_ms in 0..12 {
        let mut cluster = Cluster::start(5, 7);
        let DirectoryRequest::Deploy { id, application, .. } = build_request(1, "one", &["Root"]) else {
            unreachable!()
        };
        cluster.send_request(
            NodeId(5),
            DirectoryRequest::Deploy { id, previous: Some(DeployNumber(0)), application, options: Default::default() },
        );
        cluster.run_for(SECOND / 1000 * delay_ms);
        cluster.get_process(NodeId(5)).is_paused = true;
        let version = deploy(&mut cluster, "two", &["Root"]).unwrap().version;
        cluster.get_process(NodeId(5)).is_paused = false;
        cluster.run_for(10 * SECOND);
        assert_installed(&mut cluster, version.0, "two");
    }
}

#[test]
fn a_deploy_with_an_outdated_previous_version_can_be_repeated() {
    let mut cluster = Cluster::start(3, 7);
    deploy(&mut cluster, "one", &["Root"]).unwrap();
    for (previous, expected) in [(0, Err(ErrorCode::Overloaded)), (1, Ok(2)), (0, Ok(2))] {
        let DirectoryRequest::Deploy { id, application, .. } = build_request(1, "two", &["Root"]) else {
            unreachable!()
        };
        let request = DirectoryRequest::Deploy {
            id,
            previous: Some(DeployNumber(previous)),
            application,
            options: Default::default(),
        };
        let result = cluster.ask::<DeployReply>(request);
        assert_eq!(result.map(|reply| reply.version.0).map_err(|failure| failure.code), expected);
    }
}

#[test]
fn a_deploy_does_not_rely_on_an_uncommitted_class_count() {
    // The delays cover one interval between two surveys.
    for delay in (0..10).map(|index| index * SECOND / 50) {
        let mut cluster = Cluster::start(5, 10);
        deploy(&mut cluster, "one", &["Root", "Account"]).unwrap();
        let (vat, prepared_key) = (TimelineId(2), Key::new(KeySpace::Prepared).with_suffix(b"attempt"));
        assert!(cluster.write_row(vat, prepared_key.clone(), Row::from_value(b"destroys an account")));
        let leader = cluster.find_leader(vat).unwrap();
        let request = cluster.send_request(leader, build_request(1, "two", &["Root"]));
        cluster.run_for(SECOND + delay);
        set_class_count(&mut cluster, vat, "Account", 1);

        let followers = cluster.get_replicas(vat).into_iter().filter(|&node| node != leader);
        followers.for_each(|node| cluster.get_process(node).is_paused = true);
        write_class_count(&mut cluster, vat, "Account", 0);
        assert!(cluster.write_row(vat, prepared_key, Row::default()));
        let failure = cluster.wait_for_reply::<DeployReply>(request).unwrap_err();
        assert_eq!(failure.code, ErrorCode::TimelineUnavailable, "delay={delay:?}");
    }
}
