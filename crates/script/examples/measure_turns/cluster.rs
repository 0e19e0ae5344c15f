//! The transaction layers and engines of several nodes on one thread, in virtual time, without replication or sockets.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatline_model::{
    ConnectionId, DeployNumber, Engine, Epoch, Execution, Failure, FailureDetector, Invocation, Key, KeySpace, Lane,
    LeaderStatus, LogEntryNumber, NodeId, Now, Placement, Reference, Row, Scan, ScanPage, SessionId, TimelineEvent,
    TimelineId, Timelines, Timestamp, TransactionId, Turn, TurnRecord, Urgency,
    client::{CallKind, ResponseBody},
};
use vatline_script::{Limits, ScriptEngine};
use vatline_transaction::{ClientRequest, Host, Output, Requester, Settings, Transactions};
use vatline_value::Value;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// The time that a message or a commit takes.
pub const STEP_TIME: Duration = Duration::from_micros(500);

fn get_leader_index(timeline: TimelineId) -> usize {
    timeline.0 as usize % NODES.len()
}

/// Rows in memory. Every batch commits at the end of its step.
#[derive(Default)]
struct Store {
    /// The rows of the engine. The application scans none.
    object_rows: FxHashMap<(TimelineId, Key), Row>,
    other_rows: FxHashMap<TimelineId, BTreeMap<Key, Row>>,
    open_timelines: Vec<TimelineId>,
    open_batch: u64,
    detector: FailureDetector,
}

impl Timelines for Store {
    fn read_row(&mut self, timeline: TimelineId, key: &Key) -> Row {
        let row = if key[0] >= KeySpace::Object as u8 {
            self.object_rows.get(&(timeline, key.clone()))
        } else {
            self.other_rows.get(&timeline).and_then(|rows| rows.get(key))
        };
        row.cloned().unwrap_or_default()
    }

    fn scan_page(&mut self, timeline: TimelineId, scan: &Scan, max_bytes: usize) -> ScanPage {
        assert!(!scan.is_reverse && scan.range.start[0] < KeySpace::Object as u8, "unsupported scan={scan:?}");
        let rows = self.other_rows.entry(timeline).or_default().range(&scan.range.start..&scan.range.end);
        ScanPage::collect(rows.map(|(key, row)| (key.clone(), row.clone())), scan.limit, max_bytes)
    }

    fn write_row(&mut self, timeline: TimelineId, key: Key, row: Row) {
        match (key[0] >= KeySpace::Object as u8, row.is_empty()) {
            (true, false) => self.object_rows.insert((timeline, key), row),
            (true, true) => self.object_rows.remove(&(timeline, key)),
            (false, false) => self.other_rows.entry(timeline).or_default().insert(key, row),
            (false, true) => self.other_rows.entry(timeline).or_default().remove(&key),
        };
    }

    fn record_turn(&mut self, _: TimelineId, _: TurnRecord) {}

    fn request_commit(&mut self, timeline: TimelineId, _: Timestamp, _: Urgency) -> LogEntryNumber {
        if self.open_timelines.last() != Some(&timeline) {
            self.open_timelines.push(timeline);
        }
        LogEntryNumber(self.open_batch)
    }

    fn request_confirmation(&mut self, _: TimelineId, _: Timestamp) {
        unreachable!("no query runs on this store");
    }

    fn get_leader_status(&self, timeline: TimelineId) -> LeaderStatus {
        LeaderStatus::Known(NODES[get_leader_index(timeline)])
    }

    fn is_backlogged(&self, _: TimelineId) -> bool {
        false
    }

    fn get_failure_detector(&self) -> &FailureDetector {
        &self.detector
    }

    fn get_failure_detector_mut(&mut self) -> &mut FailureDetector {
        &mut self.detector
    }
}

struct FixedPlacement {
    last_spare_vat: TimelineId,
}

impl Placement for FixedPlacement {
    fn get_replicas(&self, timeline: TimelineId) -> &[NodeId] {
        std::slice::from_ref(&NODES[get_leader_index(timeline)])
    }

    fn get_witness_count(&self) -> u32 {
        NODES.len() as u32
    }

    fn get_node_count(&self) -> usize {
        NODES.len()
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        NODES.to_vec()
    }

    fn request_refresh(&mut self) {}

    fn record_load(&mut self, _: TimelineId, _: u64) {}

    fn is_message_retired(&self, _: &vatline_model::Message) -> bool {
        false
    }

    fn is_class_retired(&self, _: &[u8]) -> bool {
        false
    }

    fn take_spare_vat(&mut self, _: Option<u8>) -> Option<TimelineId> {
        self.last_spare_vat.0 += 1;
        Some(self.last_spare_vat)
    }

    fn return_spare_vat(&mut self, _: TimelineId) {}
}

/// Reports no busy time, so that the schedule does not depend on the speed of the machine.
struct UntimedEngine(ScriptEngine);

impl Engine for UntimedEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        self.0.install_deploy(deploy, bundle)
    }

    fn get_deploy(&self) -> DeployNumber {
        self.0.get_deploy()
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        self.0.execute(invocation, turn)
    }
}

struct Node {
    transactions: Transactions,
    engine: UntimedEngine,
    store: Store,
}

/// The state of the client's session in one timeline.
#[derive(Clone, Default)]
struct Session {
    next_number: u64,
    acknowledged: Vec<u64>,
}

pub struct Cluster {
    nodes: Vec<Node>,
    placement: FixedPlacement,
    now: Now,
    sessions: Vec<Session>,
    pending_count: usize,
    last_result: Option<Bytes>,
}

impl Cluster {
    /// Starts the timelines from 1 to `timeline_count`. All but the first are spare vats.
    pub fn new(bundle: &Bytes, timeline_count: u32) -> Self {
        let create_node = |id: &NodeId| {
            // Without a CPU limit, so that it also runs under an instruction counter.
            let limits = Limits { cpu_time: Duration::MAX, ..Limits::for_lane(Lane::Inline) };
            let mut engine = UntimedEngine(ScriptEngine::with_limits(Lane::Inline, limits));
            engine.install_deploy(DeployNumber(1), bundle).expect("the bundle loads");
            let transactions = Transactions::new(*id, Settings::default(), [id.0 as u8; 32]);
            Node { transactions, engine, store: Store::default() }
        };
        let mut cluster = Self {
            nodes: NODES.iter().map(create_node).collect(),
            placement: FixedPlacement { last_spare_vat: TimelineId(1) },
            now: Now { monotonic: Duration::ZERO, wall: Duration::from_secs(1_800_000_000) },
            sessions: vec![Session::default(); timeline_count as usize + 1],
            pending_count: 0,
            last_result: None,
        };
        for timeline in (1..=timeline_count).map(TimelineId) {
            let (transactions, mut host) = cluster.borrow_node(get_leader_index(timeline));
            let event = TimelineEvent::LeadershipGained { timeline, epoch: Epoch(1), clock: Timestamp(0) };
            transactions.handle_timeline_event(&mut host, event);
        }
        cluster
    }

    fn borrow_node(&mut self, index: usize) -> (&mut Transactions, Host<'_>) {
        let Node { transactions, engine, store } = &mut self.nodes[index];
        let (placement, required_deploy) = (&mut self.placement, Default::default());
        (transactions, Host { now: self.now, timelines: store, placement, engine, required_deploy })
    }

    pub fn get_engine_time(&self) -> Duration {
        self.nodes.iter().map(|node| node.engine.0.get_busy_time()).sum()
    }

    /// Queues a call, which must commit.
    pub fn submit_call(&mut self, kind: CallKind, target: Reference, method: &str, arguments: &[Value]) {
        let session = &mut self.sessions[target.timeline.0 as usize];
        let requester = Requester {
            connection: ConnectionId(target.timeline.0.into()),
            request_id: session.next_number,
            key_id: 0,
        };
        let request = ClientRequest::Call {
            timeout: std::time::Duration::MAX,
            kind,
            id: TransactionId::Numbered { session: SessionId([1; 16]), number: session.next_number },
            target,
            method: method.into(),
            arguments: Value::encode_array(arguments).expect("the arguments are small"),
            acknowledged: mem::take(&mut session.acknowledged),
        };
        session.next_number += 1;
        self.pending_count += 1;
        self.nodes[get_leader_index(target.timeline)].transactions.queue_request(requester, request);
    }

    pub fn run_call(&mut self, kind: CallKind, target: Reference, method: &str, arguments: &[Value]) -> Value {
        self.submit_call(kind, target, method, arguments);
        self.finish_calls();
        Value::decode(self.last_result.as_ref().expect("the result is stored")).expect("the result is well-formed")
    }

    pub fn finish_calls(&mut self) {
        while self.pending_count > 0 {
            self.run_step();
        }
    }

    /// Runs each node once, commits its batches and delivers its messages.
    pub fn run_step(&mut self) {
        self.now = Now { monotonic: self.now.monotonic + STEP_TIME, wall: self.now.wall + STEP_TIME };
        for (index, node) in NODES.into_iter().enumerate() {
            let store = &mut self.nodes[index].store;
            let (open_timelines, batch) = (mem::take(&mut store.open_timelines), LogEntryNumber(store.open_batch));
            store.open_batch += 1;
            let (transactions, mut host) = self.borrow_node(index);
            for timeline in open_timelines {
                transactions.handle_timeline_event(&mut host, TimelineEvent::Committed { timeline, entry: batch });
            }
            transactions.run(&mut host);
            let outputs: Vec<_> = transactions.drain_outputs().collect();
            outputs.into_iter().for_each(|output| self.handle_output(node, output));
        }
    }

    fn handle_output(&mut self, sender: NodeId, output: Output) {
        match output {
            Output::Send { node, message, .. } => {
                let (transactions, mut host) = self.borrow_node(node.0 as usize - 1);
                transactions.handle_message(&mut host, sender, message);
            }
            Output::Respond { requester, body: ResponseBody::Committed { result, is_retained } } => {
                if is_retained {
                    self.sessions[requester.connection.0 as usize].acknowledged.push(requester.request_id);
                }
                self.pending_count -= 1;
                self.last_result = result;
            }
            output => panic!("unexpected output={output:?}"),
        }
    }
}
