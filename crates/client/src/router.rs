//! Which node leads each timeline.
//!
//! Placement is fetched in pages, on demand. The preferred leader is assumed until a node says otherwise. When a leader
//! is unknown, unreachable or slow, the waiting requests share one *search*: a round of probes to the replicas. A probe
//! is an empty acknowledgement, which a leader answers with `Done` and which proposes nothing. So the traffic of a
//! failover depends on the number of timelines and not on the number or size of the requests.
//!
//! Nodes notify their clients of new addresses, and after the loss of a connection the client fetches the nodes through
//! another. So even an idle client stays connected, and knows the successors of the nodes that it has used.

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};
use vatline_model::{
    ErrorCode, Failure, NodeId, SessionId, TimelineId,
    client::{RequestBody, ResponseBody, Topology},
};

use crate::{
    Error, Seed,
    connection::{Connection, ConnectionError, Connector},
    delivery::send_to_node,
};

const TOPOLOGY_PAGE_SIZE: u32 = 1024;
/// The routes without placement that are kept between searches. An invalid token can name any timeline.
const MAX_UNKNOWN_ROUTE_COUNT: usize = 4096;
const TOPOLOGY_TIMEOUT: Duration = Duration::from_secs(5);
/// A timeline that stays leaderless may have moved, so its placement is fetched again at this interval.
const TOPOLOGY_REFRESH_INTERVAL: Duration = Duration::from_millis(400);
/// The minimum time between the starts of two searches for one timeline.
const SEARCH_INTERVAL: Duration = Duration::from_millis(40);
/// With many concurrent searches, each adds this to the interval. That limits a client to 20,000 searches per second,
/// so that it overloads neither itself nor a recovering cluster.
const SEARCH_SPACING: Duration = Duration::from_micros(50);
/// The time that a search waits for each of its steps. A later answer still updates the route.
const SEARCH_STEP_TIMEOUT: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The probes of one step share a packet. They end soon unless more than one in this many leaders has moved.
const PROBES_PER_MOVED_LEADER: usize = 8;
/// A timeline is unavailable after searches have failed for this long.
const UNAVAILABILITY_DELAY: Duration = Duration::from_millis(1500);
/// The most that one search adds to an outage, beside its spacing. Any further time is a stall of this process.
const MAX_SEARCH_DURATION: Duration = Duration::from_millis(350);
/// For this long, a node that may be cut off is not preferred to those without a connection.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(5);
/// An unavailable timeline is searched for this long after its last refusal, so that its recovery is not missed.
const OUTAGE_MONITOR_DURATION: Duration = Duration::from_secs(60);
const OUTAGE_MONITOR_INTERVAL: Duration = Duration::from_millis(250);
/// The first and the longest delay between attempts to fetch the nodes after the loss of a connection.
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);

/// Closes when a search ends.
pub(crate) type Search = watch::Receiver<()>;

/// Consecutive searches that found no leader.
#[derive(Clone, Copy)]
struct Outage {
    /// The time spent searching.
    duration: Duration,
    last_search_time: Instant,
}

impl Outage {
    /// Returns false if the timeline may have had a leader between the last search and one that starts at `start_time`.
    fn is_continued_at(&self, start_time: Instant, spacing: Duration) -> bool {
        start_time < self.last_search_time + UNAVAILABILITY_DELAY + spacing
    }
}

#[derive(Default)]
struct Route {
    replicas: SmallVec<[NodeId; 4]>,
    leader: Option<Arc<Connection>>,
    fetch_time: Option<Instant>,
    /// The node from which `replicas` were fetched.
    source_node: Option<NodeId>,
    search: Option<Search>,
    last_search_start: Option<Instant>,
    outage: Option<Outage>,
    /// `None` unless [`Router::monitor_outage`] is running.
    monitor_deadline: Option<Instant>,
}

impl Route {
    fn is_led_by(&self, node: NodeId) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.node == node)
    }
}

#[derive(Default)]
struct Table {
    connections: BTreeMap<NodeId, Arc<Connection>>,
    routes: HashMap<TimelineId, Route>,
    /// The address that the cluster named last for each node.
    advertised_addresses: HashMap<NodeId, String>,
    /// The nodes for which [`Router::check_routes`] is running.
    checked_nodes: HashSet<NodeId>,
    /// See [`Router::avoid_node`].
    avoidance_deadlines: HashMap<NodeId, Instant>,
    /// The timelines of the latest searches that have found no placement.
    unknown_timelines: VecDeque<TimelineId>,
}

impl Table {
    /// Also drops an old route without placement, which a request that was abandoned before its refusal has left.
    fn end_search(&mut self, timeline: TimelineId) {
        let Some(route) = self.routes.get_mut(&timeline) else { return };
        route.search = None;
        self.unknown_timelines.extend(route.replicas.is_empty().then_some(timeline));
        if self.unknown_timelines.len() > MAX_UNKNOWN_ROUTE_COUNT
            && let Some(oldest) = self.unknown_timelines.pop_front()
            && self.routes.get(&oldest).is_some_and(|route| route.replicas.is_empty() && route.search.is_none())
        {
            self.routes.remove(&oldest);
        }
    }
}

pub(crate) struct Router {
    connector: Arc<Connector>,
    session: SessionId,
    table: Mutex<Table>,
    /// Held during a fetch, so that concurrent requests fetch each page once.
    fetch_lock: tokio::sync::Mutex<()>,
    /// The same for the fetches after a refusal, which must not delay those for available timelines.
    refusal_fetch_lock: tokio::sync::Mutex<()>,
    next_node_index: AtomicUsize,
    /// The searches that are running or waiting for their start.
    search_count: AtomicU32,
    /// The connections that were lost since the nodes were last fetched for that reason.
    lost_connection_count: AtomicU32,
}

impl Router {
    pub fn new(connector: Connector, session: SessionId, seeds: Vec<Seed>) -> Arc<Self> {
        let connector = Arc::new(connector);
        let router = Arc::new(Self {
            table: Mutex::default(),
            lost_connection_count: AtomicU32::new(0),
            connector,
            session,
            fetch_lock: tokio::sync::Mutex::default(),
            refusal_fetch_lock: tokio::sync::Mutex::default(),
            search_count: AtomicU32::new(0),
            // Clients start at different seeds.
            next_node_index: AtomicUsize::new(u16::from_le_bytes([session.0[0], session.0[1]]).into()),
        });
        let connections =
            seeds.into_iter().map(|seed| (seed.id, router.create_connection(seed.id, seed.address, true)));
        router.table.lock().connections.extend(connections);
        router
    }

    fn create_connection(self: &Arc<Self>, node: NodeId, address: String, is_seed: bool) -> Arc<Connection> {
        Connection::new(node, address, is_seed, self.connector.clone(), Arc::downgrade(self))
    }

    /// Called when an established connection has ended.
    pub fn handle_disconnect(self: &Arc<Self>) {
        if self.lost_connection_count.fetch_add(1, Ordering::Relaxed) == 0 {
            tokio::spawn(Self::refresh_nodes(Arc::downgrade(self)));
        }
    }

    /// Tries until a node has answered after the last loss of a connection, or the client is dropped.
    async fn refresh_nodes(weak_router: Weak<Self>) {
        let request = RequestBody::Topology { first_timeline: TimelineId::DIRECTORY, timeline_count: 0 };
        let mut delay = MIN_RECONNECT_DELAY;
        while let Some(router) = weak_router.upgrade() {
            let (lost_count, connection) =
                (router.lost_connection_count.load(Ordering::Relaxed), router.choose_connection());
            let fetch_nodes = async {
                connection.connect().await;
                connection.send_request(&request)?.await.ok()
            };
            if let Ok(Some(ResponseBody::Topology(topology))) = timeout(MAX_RECONNECT_DELAY, fetch_nodes).await {
                router.apply_nodes(topology.nodes);
                if router.lost_connection_count.fetch_sub(lost_count, Ordering::Relaxed) == lost_count {
                    return;
                }
            }
            drop(router);
            sleep(delay).await;
            delay = (delay * 3 / 2).min(MAX_RECONNECT_DELAY);
        }
    }

    pub fn apply_nodes(self: &Arc<Self>, nodes: Vec<(NodeId, String)>) {
        let Table { connections, advertised_addresses, .. } = &mut *self.table.lock();
        for (node, address) in nodes {
            let connection =
                connections.entry(node).or_insert_with(|| self.create_connection(node, address.clone(), false));
            // A seed keeps the address that works for this client, until it fails or the node moves. Then both are tried.
            let has_moved =
                advertised_addresses.insert(node, address.clone()).is_some_and(|previous| previous != address);
            if has_moved || connection.get_error().is_some() {
                connection.set_address(address);
            }
        }
    }

    pub fn get_connection(&self, node: NodeId) -> Option<Arc<Connection>> {
        self.table.lock().connections.get(&node).cloned()
    }

    pub fn list_connections(&self) -> Vec<Arc<Connection>> {
        self.table.lock().connections.values().cloned().collect()
    }

    /// Returns a node that is ready and not avoided, or else each node in turn.
    pub fn choose_connection(&self) -> Arc<Connection> {
        self.choose_other_connection(&[]).expect("a client has a seed")
    }

    /// Like [`Self::choose_connection`], without `excluded_nodes`.
    pub fn choose_other_connection(&self, excluded_nodes: &[NodeId]) -> Option<Arc<Connection>> {
        let mut connections = self.list_connections();
        connections.retain(|connection| !excluded_nodes.contains(&connection.node));
        let first_index = self.next_node_index.fetch_add(1, Ordering::Relaxed).checked_rem(connections.len())?;
        connections.rotate_left(first_index);
        let now = Instant::now();
        let is_avoided =
            |node| self.table.lock().avoidance_deadlines.get(&node).is_some_and(|&deadline| now < deadline);
        let preferred = connections.iter().find(|connection| connection.is_ready() && !is_avoided(connection.node));
        preferred.or(connections.first()).cloned()
    }

    /// Records that `node` may be cut off from its peers, so that the next requests for any node also try others.
    pub fn avoid_node(&self, node: NodeId) {
        self.table.lock().avoidance_deadlines.insert(node, Instant::now() + AVOIDANCE_DURATION);
    }

    pub fn end_outage(&self, timeline: TimelineId) {
        self.update_route(timeline, |route| route.outage = None);
    }

    fn get_search_spacing(&self) -> Duration {
        SEARCH_SPACING * self.search_count.load(Ordering::Relaxed)
    }

    pub fn get_leader(&self, timeline: TimelineId) -> Option<Arc<Connection>> {
        self.table.lock().routes.get(&timeline)?.leader.clone()
    }

    /// Records that `leader` has answered as the leader of `timeline`.
    pub fn confirm_leader(&self, timeline: TimelineId, leader: Arc<Connection>) {
        self.update_route(timeline, |route| {
            route.leader = Some(leader);
            route.outage = None;
        });
    }

    /// Records that `node` does not lead `timeline`, and names `hint` instead.
    pub fn redirect_route(self: &Arc<Self>, timeline: TimelineId, node: NodeId, hint: Option<NodeId>) {
        if self.replace_leader(timeline, node, hint) && self.table.lock().checked_nodes.insert(node) {
            let router = self.clone();
            tokio::spawn(async move {
                let _ = timeout(PROBE_TIMEOUT, router.check_routes(node)).await;
                router.table.lock().checked_nodes.remove(&node);
            });
        }
    }

    /// Returns true if the route has changed from `node` to `hint`.
    fn replace_leader(&self, timeline: TimelineId, node: NodeId, hint: Option<NodeId>) -> bool {
        let leader = hint.filter(|&hint| hint != node).and_then(|hint| self.get_connection(hint));
        let routes = &mut self.table.lock().routes;
        routes.get_mut(&timeline).filter(|route| route.is_led_by(node)).is_some_and(|route| {
            route.leader = leader;
            route.leader.is_some()
        })
    }

    /// Probes other timelines of `node`, which has passed one on. Leaderships mostly move together, and a node that gives
    /// them up because it is slow would otherwise delay one request for each.
    async fn check_routes(&self, node: NodeId) -> Option<()> {
        let connection = self.get_connection(node)?;
        let mut timelines: Vec<TimelineId> =
            self.table.lock().routes.iter().filter(|(_, route)| route.is_led_by(node)).map(|(&id, _)| id).collect();
        let mut moved_count = 1;
        while moved_count > 0 {
            let first_index =
                timelines.len().saturating_sub(std::mem::take(&mut moved_count) * PROBES_PER_MOVED_LEADER);
            let send_probe = |timeline| Some((timeline, connection.send_request(&self.create_probe(timeline))?));
            for (timeline, response) in timelines.drain(first_index..).map(send_probe).collect::<Option<Vec<_>>>()? {
                if let ResponseBody::NotLeader { leader: hint @ Some(_) } = response.await.ok()? {
                    moved_count += usize::from(self.replace_leader(timeline, node, hint));
                }
            }
        }
        Some(())
    }

    fn create_probe(&self, timeline: TimelineId) -> RequestBody {
        RequestBody::Acknowledge { timeline, session: self.session, numbers: Vec::new() }
    }

    pub fn clear_leader(&self, timeline: TimelineId) {
        self.update_route(timeline, |route| route.leader = None);
    }

    /// Drops the route of a timeline that does not exist, so that invalid tokens do not accumulate state.
    pub fn forget_unknown_route(&self, timeline: TimelineId) {
        let routes = &mut self.table.lock().routes;
        if routes.get(&timeline).is_some_and(|route| route.replicas.is_empty()) {
            routes.remove(&timeline);
        }
    }

    /// Returns true if `timeline` has been leaderless for long, according to a search that ended after `time` or just
    /// before it.
    pub fn is_unavailable(&self, timeline: TimelineId, time: Instant) -> bool {
        self.table.lock().routes.get(&timeline).and_then(|route| route.outage).is_some_and(|outage| {
            let delay = UNAVAILABILITY_DELAY.max(self.connector.tls.get_min_outage_delay());
            outage.duration >= delay && outage.last_search_time + SEARCH_STEP_TIMEOUT >= time
        })
    }

    /// Keeps searching for the leader of `timeline` without requests. Only an unbroken series of searches shows that a later
    /// lack of a leader is the same outage, and not a failover.
    pub fn monitor_outage(self: &Arc<Self>, timeline: TimelineId) {
        let deadline = Instant::now() + OUTAGE_MONITOR_DURATION;
        if self.update_route(timeline, |route| route.monitor_deadline.replace(deadline)) != Some(None) {
            return;
        }
        let weak_router = Arc::downgrade(self);
        let is_monitored = |route: &mut Route| {
            route.monitor_deadline.take_if(|deadline| route.outage.is_none() || *deadline <= Instant::now());
            route.monitor_deadline.is_some()
        };
        tokio::spawn(async move {
            while let Some(router) = weak_router.upgrade()
                && router.update_route(timeline, is_monitored) == Some(true)
            {
                router.join_search(timeline);
                drop(router);
                sleep(OUTAGE_MONITOR_INTERVAL).await;
            }
        });
    }

    /// Returns the refusal for a timeline whose leader cannot be reached, with the state of each replica.
    pub fn describe_outage(&self, timeline: TimelineId) -> Failure {
        let mut connections = self.list_replicas(timeline);
        if connections.is_empty() {
            connections = self.list_connections();
        }
        describe_failure(format!("timeline={timeline} has no reachable leader"), &connections)
    }

    /// Joins the search for the leader of `timeline`, starting one if there is none.
    pub fn join_search(self: &Arc<Self>, timeline: TimelineId) -> Search {
        let mut table = self.table.lock();
        let route = table.routes.entry(timeline).or_default();
        if let Some(search) = &route.search {
            return search.clone();
        }
        let interval = SEARCH_INTERVAL.max(self.get_search_spacing());
        let (sender, search) = watch::channel(());
        let (router, start_time) = (self.clone(), route.last_search_start.map(|time| time + interval));
        self.search_count.fetch_add(1, Ordering::Relaxed);
        tokio::spawn(async move {
            if let Some(start_time) = start_time.filter(|&time| time > Instant::now()) {
                sleep_until(start_time).await;
            }
            router.search_leader(timeline).await;
            router.table.lock().end_search(timeline);
            router.search_count.fetch_sub(1, Ordering::Relaxed);
            drop(sender);
        });
        route.search.insert(search).clone()
    }

    /// Like [`Self::join_search`], after `node` has found no majority for `timeline`. That node may be cut off, and the
    /// replicas that this client knows may all have been replaced, so it also asks another node for the placement.
    pub fn search_after_refusal(self: &Arc<Self>, timeline: TimelineId, node: NodeId) -> Search {
        self.avoid_node(node);
        let get_replicas = move |router: &Self| router.update_route(timeline, |route| route.replicas.clone());
        let (router, known_replicas, mut search) = (self.clone(), get_replicas(self), self.join_search(timeline));
        let fetch = tokio::spawn(timeout(TOPOLOGY_TIMEOUT, self.clone().fetch_from_other_node(timeline, node)));
        let (sender, receiver) = watch::channel(());
        tokio::spawn(async move {
            let _ = tokio::join!(search.changed(), timeout(SEARCH_STEP_TIMEOUT, fetch));
            if get_replicas(&router) != known_replicas {
                router.probe_replicas(timeline).await;
            }
            drop(sender);
        });
        receiver
    }

    async fn fetch_from_other_node(self: Arc<Self>, timeline: TimelineId, node: NodeId) {
        let now = Instant::now();
        let is_suspect = |route: &mut Route| {
            route.source_node == Some(node)
                || route.fetch_time.is_none_or(|time| time + TOPOLOGY_REFRESH_INTERVAL < now)
        };
        let _guard = self.refusal_fetch_lock.lock().await;
        if self.update_route(timeline, is_suspect) == Some(true)
            && let Some(source) = self.choose_other_connection(&[node])
        {
            let _ = timeout(PROBE_TIMEOUT, self.fetch_page_from(timeline, Some(&source))).await;
        }
    }

    /// Fetches the nodes and the placement of all timelines.
    pub async fn fetch_all_pages(self: &Arc<Self>) -> Result<(), Error> {
        let mut first_timeline = TimelineId::DIRECTORY;
        while self.fetch_page(first_timeline).await? == TOPOLOGY_PAGE_SIZE as usize {
            first_timeline.0 += TOPOLOGY_PAGE_SIZE;
        }
        Ok(())
    }

    /// Fetches the nodes and the page that contains `timeline`, and returns the number of timelines in it.
    pub async fn fetch_page(self: &Arc<Self>, timeline: TimelineId) -> Result<usize, Error> {
        self.fetch_page_from(timeline, None).await
    }

    async fn fetch_page_from(
        self: &Arc<Self>,
        timeline: TimelineId,
        source: Option<&Arc<Connection>>,
    ) -> Result<usize, Error> {
        let first_timeline = TimelineId(timeline.0 - timeline.0 % TOPOLOGY_PAGE_SIZE);
        let request = RequestBody::Topology { first_timeline, timeline_count: TOPOLOGY_PAGE_SIZE };
        let request_time = Instant::now();
        let (connection, response) = send_to_node(self, source, &request, TOPOLOGY_TIMEOUT).await?;
        let ResponseBody::Topology(topology) = response else { return Err(Error::from_response(response)) };
        let timeline_count = self.apply_topology(topology, request_time, connection.node);
        let is_unresolved = self.update_route(timeline, |route| {
            if route.replicas.is_empty() {
                // Any node can tell whether a token for a timeline without placement is valid.
                route.leader = Some(connection.clone());
            }
            route.replicas.is_empty() || route.outage.is_some()
        });
        if is_unresolved == Some(true) {
            self.avoid_node(connection.node);
            // The node may reach replicas that this client does not.
            self.list_replicas(timeline).iter().for_each(|replica| replica.start_detour(connection.clone()));
        }
        Ok(timeline_count)
    }

    fn apply_topology(self: &Arc<Self>, topology: Topology, request_time: Instant, source_node: NodeId) -> usize {
        self.apply_nodes(topology.nodes);
        let Table { connections, routes, .. } = &mut *self.table.lock();
        let mut timeline_count = 0;
        for (timeline, replicas) in (topology.first_timeline.0..=u32::MAX).zip(topology.replicas) {
            let Some(preferred_leader) = replicas.first() else { continue };
            let route = routes.entry(TimelineId(timeline)).or_default();
            if route.replicas.is_empty() {
                route.leader = connections.get(preferred_leader).cloned();
            }
            route.replicas = replicas.into();
            (route.fetch_time, route.source_node) = (Some(request_time), Some(source_node));
            timeline_count = (timeline - topology.first_timeline.0) as usize + 1;
        }
        timeline_count
    }

    async fn search_leader(self: &Arc<Self>, timeline: TimelineId) {
        let start_time = Instant::now();
        let had_ready_leader = self.get_leader(timeline).is_some_and(|leader| leader.is_ready());
        self.refresh_placement(timeline).await;
        if !had_ready_leader
            // A node that has failed is probed together with the other replicas, so that its timeout delays no search.
            && let Some(leader) = self.get_leader(timeline).filter(|leader| leader.get_error().is_none())
            && timeout(SEARCH_STEP_TIMEOUT, leader.connect()).await == Ok(true)
            && self.update_route(timeline, |route| route.outage.is_none() && !route.replicas.is_empty()) == Some(true)
        {
            // Only the connection was missing.
            return;
        }
        let has_found_leader = self.probe_replicas(timeline).await;
        let now = Instant::now();
        self.update_route(timeline, |route| {
            route.last_search_start = Some(start_time);
            let is_leader_only_slow = had_ready_leader && route.leader.as_ref().is_some_and(|leader| leader.is_ready());
            if !has_found_leader && !is_leader_only_slow {
                let spacing = self.get_search_spacing();
                let outage = route.outage.filter(|outage| outage.is_continued_at(start_time, spacing));
                let outage = outage.unwrap_or(Outage { duration: Duration::ZERO, last_search_time: start_time });
                let duration = outage.duration + (now - outage.last_search_time).min(MAX_SEARCH_DURATION + spacing);
                route.outage = Some(Outage { duration, last_search_time: now });
            }
        });
    }

    /// Fetches the placement of `timeline` if it is unknown or suspect, and waits for it only if it is unknown.
    async fn refresh_placement(self: &Arc<Self>, timeline: TimelineId) {
        let now = Instant::now();
        let is_old = move |time: Instant| time + TOPOLOGY_REFRESH_INTERVAL < now;
        let (is_unknown, is_suspect) = self
            .update_route(timeline, |route| {
                let is_long_outage =
                    route.outage.is_some_and(|outage| is_old(outage.last_search_time - outage.duration));
                (route.replicas.is_empty(), is_long_outage && route.fetch_time.is_none_or(is_old))
            })
            .unwrap_or_default();
        if !is_unknown && !is_suspect {
            return;
        }
        let router = self.clone();
        let fetch = tokio::spawn(timeout(TOPOLOGY_TIMEOUT, async move {
            let _guard = router.fetch_lock.lock().await;
            let is_needed = router.update_route(timeline, |route| route.fetch_time.is_none_or(is_old));
            if is_needed == Some(true) {
                let _ = router.fetch_page(timeline).await;
            }
        }));
        if is_unknown {
            // A failed fetch leaves the route leaderless, and the next search repeats it.
            let _ = timeout(SEARCH_STEP_TIMEOUT, fetch).await;
        }
    }

    /// Returns true if a replica leads `timeline`, or can elect a leader with a majority.
    pub async fn has_majority(self: &Arc<Self>, timeline: TimelineId) -> bool {
        self.table.lock().routes.entry(timeline).or_default();
        self.refresh_placement(timeline).await;
        self.probe_candidates(timeline, self.list_replicas(timeline)).await
    }

    /// Asks the replicas whether they lead `timeline`, except for a leader that is ready but slow.
    async fn probe_replicas(self: &Arc<Self>, timeline: TimelineId) -> bool {
        let mut candidates = self.list_replicas(timeline);
        if let Some(leader) = self.get_leader(timeline) {
            candidates.retain(|candidate| candidate.node != leader.node);
            if !leader.is_ready() || self.update_route(timeline, |route| route.outage.is_some()) == Some(true) {
                candidates.push(leader);
            }
        }
        self.probe_candidates(timeline, candidates).await
    }

    async fn probe_candidates(self: &Arc<Self>, timeline: TimelineId, candidates: Vec<Arc<Connection>>) -> bool {
        let mut probes = JoinSet::new();
        for candidate in candidates {
            probes.spawn(timeout(PROBE_TIMEOUT, self.clone().probe_replica(timeline, candidate)));
        }
        let find_leader = async {
            while let Some(result) = probes.join_next().await {
                if matches!(result, Ok(Ok(true))) {
                    return true;
                }
            }
            false
        };
        let has_found_leader = timeout(SEARCH_STEP_TIMEOUT, find_leader).await == Ok(true);
        probes.detach_all();
        has_found_leader
    }

    async fn probe_replica(self: Arc<Self>, timeline: TimelineId, candidate: Arc<Connection>) -> bool {
        candidate.connect().await;
        let Some(response) = candidate.send_request(&self.create_probe(timeline)) else { return false };
        match response.await {
            Ok(ResponseBody::Done) => {
                self.confirm_leader(timeline, candidate);
                return true;
            }
            // A hint that names a known replica is ignored, since that replica answers for itself.
            Ok(ResponseBody::NotLeader { leader: Some(hint) }) => {
                let leader = self.get_connection(hint);
                if self.update_route(timeline, |route| route.outage.is_some()) == Some(true) {
                    // The replica may reach a leader that this client does not.
                    leader.iter().for_each(|leader| leader.start_detour(candidate.clone()));
                }
                self.update_route(timeline, |route| {
                    if !route.replicas.contains(&hint) && leader.is_some() {
                        route.leader = leader;
                    }
                });
            }
            _ => {}
        }
        false
    }

    pub fn list_replicas(&self, timeline: TimelineId) -> Vec<Arc<Connection>> {
        let table = self.table.lock();
        let replicas = table.routes.get(&timeline).into_iter().flat_map(|route| &route.replicas);
        replicas.filter_map(|node| table.connections.get(node).cloned()).collect()
    }

    fn update_route<T>(&self, timeline: TimelineId, update: impl FnOnce(&mut Route) -> T) -> Option<T> {
        self.table.lock().routes.get_mut(&timeline).map(update)
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        self.table.get_mut().connections.values().for_each(|connection| connection.close());
    }
}

/// Returns a node's rejection of this client if there is one, and otherwise `summary` with some connection errors.
pub(crate) fn describe_failure(mut summary: String, connections: &[Arc<Connection>]) -> Failure {
    let errors = connections.iter().filter_map(|connection| Some((connection, connection.get_error()?)));
    for (connection, error) in errors.take(5) {
        match error {
            ConnectionError::Rejected(failure) => return failure,
            ConnectionError::Transport(cause) => {
                summary += &format!("; node={} at {}: {cause}", connection.node, connection.get_address());
            }
        }
    }
    Failure::new(ErrorCode::TimelineUnavailable, summary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_for_unknown_timelines_leave_a_bounded_number_of_routes() {
        let mut table = Table::default();
        for timeline in (0..3 * MAX_UNKNOWN_ROUTE_COUNT as u32).map(TimelineId) {
            table.routes.entry(timeline).or_default().replicas.extend((timeline.0 < 10).then_some(NodeId(1)));
            table.end_search(timeline);
        }
        assert_eq!(table.routes.len(), 10 + MAX_UNKNOWN_ROUTE_COUNT);
    }
}
