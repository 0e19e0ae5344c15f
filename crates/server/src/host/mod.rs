//! The part of a node that exists once per process: its port, its connections and its secrets. It passes frames and requests
//! to its [`Shards`], and makes no decision about a timeline.

mod dispatch;
mod reports;
mod shards;
mod startup;

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::oneshot;
use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId,
    admin::stage_times::{Stage, StageTime},
    client::{Response, ResponseBody},
};

use self::{
    dispatch::{Dispatcher, HostRequest, SHARD_FRAME_TAG},
    reports::{Reports, Requester},
};
pub use self::{shards::Shards, startup::HostPlan};
use crate::{
    inbox::Inbox,
    pacing::Pacer,
    secrets::{Gossip, InstalledSecrets},
    shard::{Notice, Outlet, SecretsState, ShardEvent},
    transport::Transport,
};

/// How long a graceful stop waits for leaderships to be handed over and for HTTP requests to finish.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// What the HTTP threads and the embedding program send to the host.
pub enum HostInput {
    GetReport(oneshot::Sender<serde_json::Value>),
    /// See [`Notice::ConfirmSecrets`].
    ConfirmSecrets(oneshot::Sender<bool>),
    BeginShutdown,
    /// The HTTP server has answered its last request.
    HttpStopped,
    Stop,
}

#[derive(Default)]
struct Shutdown {
    /// `None` while the node is not stopping.
    deadline: Option<Instant>,
    handed_over_count: u8,
    is_http_stopped: bool,
    is_immediate: bool,
}

struct Host {
    transport: Transport,
    secrets: InstalledSecrets,
    gossip: Gossip,
    /// Those of the first shard's map. It is empty until that shard has sent them.
    members: BTreeSet<NodeId>,
    /// A shard has sent [`ShardEvent::ReplicaStored`].
    has_stored_replica: bool,
    /// The flags of the [`SecretsState`] that the shards have last been told.
    secrets_flags: [bool; 3],
    /// Operator requests that are answered once the transport is no longer borrowed.
    requests: Vec<(ConnectionId, u64, HostRequest)>,
    reports: Reports,
    inbox: Inbox<HostInput>,
    shutdown: Shutdown,
    paused_time: Duration,
}

impl Outlet for Host {
    #[inline]
    fn send_frame(&mut self, sender: NodeId, recipient: NodeId, frame: &[u8]) {
        if self.secrets.is_lost() {
            // An empty frame still dials the peer, which then announces its secrets.
            self.transport.send_frame(recipient.host(), &[]);
        } else if sender.shard_index() == 0 && recipient.shard_index() == 0 {
            self.transport.send_frame(recipient, frame);
        } else {
            let prefix = [SHARD_FRAME_TAG, sender.shard_index(), recipient.shard_index()];
            self.transport.send_prefixed_frame(recipient.host(), &prefix, frame);
        }
    }

    /// Clients know only hosts.
    #[inline]
    fn send_response(&mut self, connection: ConnectionId, mut response: Response) {
        match &mut response.body {
            ResponseBody::NotLeader { leader } | ResponseBody::Interrupted { leader } => {
                *leader = leader.map(NodeId::host)
            }
            ResponseBody::Topology(topology) => {
                topology.replicas.iter_mut().for_each(|nodes| *nodes = NodeId::list_hosts(nodes))
            }
            _ => {}
        }
        self.transport.send_response(connection, &response);
    }

    fn send_event(&mut self, event: ShardEvent) {
        match event {
            ShardEvent::SendProbes { hosts, round_id } => {
                self.gossip.send_probes(hosts, round_id);
                self.flush_gossip();
            }
            ShardEvent::RejectHello(connection, failure) => self.transport.reject_hello(connection, failure),
            ShardEvent::UpdateAddresses { peer_addresses, new_client_addresses } => {
                self.members = peer_addresses.iter().map(|(node, _)| node.host()).collect();
                self.transport.send_new_addresses(new_client_addresses);
                self.transport.set_peers(peer_addresses.iter().map(|(node, address)| (*node, address.as_str())));
            }
            ShardEvent::Report { ticket, report } => self.handle_shard_report(ticket, *report),
            ShardEvent::ReplicaStored => self.has_stored_replica = true,
            ShardEvent::HandedOver => self.shutdown.handed_over_count += 1,
        }
    }

    fn record_stage_time(&mut self, stage: Stage, time: StageTime) {
        self.transport.stage_times[stage] += time;
    }

    fn flush(&mut self, now: Instant, client_interval: Duration) {
        self.transport.flush_paced(now, client_interval);
    }
}

impl Host {
    /// Runs the node until it is stopped or fails, and then closes its sockets and files.
    fn run(mut self, mut shards: impl Shards) -> anyhow::Result<()> {
        let result = self.run_event_loop(&mut shards);
        self.inbox.close();
        // The sockets close first, so that peers elect new leaders even if the disk does not respond.
        drop(self);
        shards.close();
        result
    }

    fn run_event_loop(&mut self, shards: &mut impl Shards) -> anyhow::Result<()> {
        let (mut inputs, mut pacer) = (Vec::new(), Pacer::new(Instant::now()));
        loop {
            self.poll_secrets(shards);
            self.answer_requests(shards);
            shards.run_iteration(&mut pacer, self)?;
            if self.is_stopped(shards.get_count()) {
                self.transport.flush();
                return Ok(());
            }
            pacer.is_network = shards.get_count() > 1;
            pacer.pause_thread(std::thread::sleep);
            self.paused_time = pacer.get_paused_time();
            let timeout = shards.prepare_to_wait();
            let is_waiting = !timeout.is_zero() && self.inbox.prepare_to_wait();
            self.transport.wait(if is_waiting { timeout } else { Duration::ZERO })?;
            pacer.begin_iteration(Instant::now());

            self.inbox.take_inputs(&mut inputs);
            inputs.drain(..).for_each(|input| self.handle_input(shards, input));
            shards.handle_inputs(self)?;
            let Self { transport, secrets, gossip, requests, .. } = self;
            transport.receive(&mut Dispatcher { shards, secrets, gossip, requests });
        }
    }

    fn handle_input(&mut self, shards: &mut impl Shards, input: HostInput) {
        match input {
            HostInput::GetReport(sender) => self.reports.start_collection(shards, Requester::Channel(sender)),
            HostInput::ConfirmSecrets(sender) => shards.send_notice(0, Notice::ConfirmSecrets(sender)),
            HostInput::BeginShutdown if self.shutdown.deadline.is_none() => {
                tracing::info!("handing over leaderships");
                self.shutdown.deadline = Some(Instant::now() + SHUTDOWN_TIMEOUT);
                shards.broadcast_notice(|| Notice::BeginShutdown);
            }
            HostInput::BeginShutdown => {}
            HostInput::HttpStopped => self.shutdown.is_http_stopped = true,
            HostInput::Stop => self.shutdown.is_immediate = true,
        }
    }

    fn is_stopped(&self, shard_count: u8) -> bool {
        let Shutdown { deadline, handed_over_count, is_http_stopped, is_immediate } = self.shutdown;
        let Some(deadline) = deadline.filter(|_| !is_immediate) else { return is_immediate };
        let is_handed_over = handed_over_count == shard_count;
        let is_expired = Instant::now() >= deadline;
        if is_expired {
            tracing::warn!(is_handed_over, is_http_stopped, timeout = ?SHUTDOWN_TIMEOUT, "the graceful stop timed out");
        }
        is_expired || (is_handed_over && is_http_stopped)
    }

    /// Applies new secrets to the transport and to the shards.
    fn poll_secrets(&mut self, shards: &mut impl Shards) {
        let is_changed = self.secrets.take_change_flag();
        if is_changed {
            let current = self.secrets.secrets();
            self.transport.set_secrets(self.secrets.tls().clone(), &current.operator_digests);
            self.transport.set_gateway_keys(&current.key_ring);
            self.gossip.announce_version(current.version);
        }
        if self.secrets.is_version_uncertain()
            && self.gossip.has_every_rotation(&self.members)
            && let Err(error) = self.secrets.end_uncertainty()
        {
            tracing::error!("cannot record the version of the secrets: {error}");
        }
        let is_behind = self.gossip.is_behind();
        self.gossip.is_disk_empty &= !self.has_stored_replica || is_behind;
        let flags @ [is_lost, _, is_disk_empty] = [self.secrets.is_lost(), is_behind, self.gossip.is_disk_empty];
        if std::mem::replace(&mut self.secrets_flags, flags) != flags || is_changed {
            let secrets = Arc::new(self.secrets.secrets().clone());
            let state = SecretsState { secrets, is_lost, is_behind, is_disk_empty };
            shards.broadcast_notice(|| Notice::Secrets(state.clone()));
        }
        while let Some(connection) = self.transport.take_unknown_operator() {
            shards.send_notice(0, Notice::UnknownOperator(connection));
        }
        self.flush_gossip();
    }

    fn flush_gossip(&mut self) {
        if self.gossip.has_work() {
            self.gossip.flush_frames(Instant::now(), |peer, frame| self.transport.send_frame(peer, frame));
        }
    }

    fn answer_requests(&mut self, shards: &mut impl Shards) {
        while let Some((connection, request_id, request)) = self.requests.pop() {
            let requester = match request {
                HostRequest::GetNodeReport => Requester::NodeReport(connection, request_id),
                HostRequest::GetSecretsReport => {
                    Requester::SecretsReport(connection, request_id, self.secrets.build_report().into())
                }
                HostRequest::InstallSecrets(update) => {
                    let next_request = match self.secrets.install_update(&update) {
                        Ok(()) => HostRequest::GetSecretsReport,
                        Err(error) => {
                            HostRequest::Refuse(Failure::new(ErrorCode::InvalidRequest, format!("{error:#}")))
                        }
                    };
                    // Each shard then has the secrets before it reports.
                    self.poll_secrets(shards);
                    self.requests.push((connection, request_id, next_request));
                    continue;
                }
                HostRequest::Refuse(failure) => {
                    self.transport
                        .send_response(connection, &Response { request_id, body: ResponseBody::Refused(failure) });
                    continue;
                }
            };
            self.reports.start_collection(shards, requester);
        }
    }
}
