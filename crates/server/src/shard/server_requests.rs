//! Answers the operator requests that need the shard's files or threads, and the host's requests for a report.

use serde::Serialize;
use vatline_model::{
    ErrorCode, Failure,
    admin::{
        AdminRequest,
        server::{ServerReport, ServerRequest},
    },
    client::{Response, ResponseBody},
};

use super::{Outlet, Phase, Shard, ShardEvent, ShardReport};
use crate::{process, record::Sources, sealed_id::select_calls};

pub(super) fn encode_document(document: &impl Serialize) -> ResponseBody {
    ResponseBody::Admin(serde_json::to_string(document).expect("a reply is serializable"))
}

impl Shard {
    pub(super) fn answer_server_requests(&mut self, outlet: &mut impl Outlet) {
        while let Some(ticket) = self.report_tickets.pop() {
            outlet.send_event(ShardEvent::Report { ticket, report: self.build_report().into() });
        }
        while let Some((connection, request_id, request)) = self.server_requests.pop() {
            let body = match request {
                AdminRequest::Server(ServerRequest::ReadConsole { first_sequence }) => {
                    encode_document(&self.console.read_records(first_sequence))
                }
                AdminRequest::Server(ServerRequest::UploadArchive) => {
                    let archiver = self.disk.archive.get_archiver().inspect(|archiver| archiver.request_upload());
                    encode_document(&archiver.map(|archiver| archiver.get_report()))
                }
                AdminRequest::Server(ServerRequest::RequestCheckpoint) => {
                    self.node.request_checkpoint();
                    encode_document(&())
                }
                AdminRequest::Server(ServerRequest::GetArchiveConfig) => {
                    encode_document(&self.disk.archive.get_config())
                }
                AdminRequest::Server(ServerRequest::ProbeHardware(request)) => {
                    let find_address = |node| {
                        Some(self.node.directory().get_members().find(|member| member.id == node)?.peer_address.clone())
                    };
                    match self.hardware_probe.handle_request(request, find_address) {
                        Ok(answer) => encode_document(&answer),
                        Err(error) => {
                            ResponseBody::Refused(Failure::new(ErrorCode::InvalidRequest, format!("{error:#}")))
                        }
                    }
                }
                AdminRequest::Record(request) => {
                    let sources = Sources {
                        now: self.clock.read_now(),
                        node: &mut self.node,
                        archiver: self.disk.archive.get_archiver(),
                        resolve_id: &|text| select_calls(&self.id_keys, text),
                    };
                    self.record.handle_request(connection, request_id, request, sources);
                    continue;
                }
                _ => {
                    let message = format!("the request is for a whole node, and not for shard={}", self.id);
                    ResponseBody::Refused(Failure::new(ErrorCode::InvalidRequest, message))
                }
            };
            outlet.send_response(connection, Response { request_id, body });
        }
    }

    fn build_report(&mut self) -> ShardReport {
        let node = &self.node;
        let unready_reason = match self.phase {
            Phase::Serving if self.secrets.is_lost => Some("the node lacks the cluster's current secrets".to_owned()),
            Phase::Serving if node.is_unready_for_code() => {
                Some("the node has not loaded the latest deploy".to_owned())
            }
            Phase::Serving => node.directory().find_unready_reason(node.replicator()),
            _ => Some("the node is stopping".to_owned()),
        };
        let mut stages = Default::default();
        self.stage_times.add_to_report(&mut stages);
        ShardReport {
            node: node.get_report(self.clock.read_now()),
            archive: self.disk.archive.get_archiver().map(|archiver| archiver.get_report()),
            record: self.record.get_report(&self.disk.archive),
            earlier_token_request_count: node.count_earlier_token_requests(),
            replaced_token_commit_count: node.count_replaced_token_commits(),
            server: ServerReport {
                is_ready: unready_reason.is_none(),
                unready_reason,
                protocol_thread_cpu_seconds_total: process::get_thread_cpu_seconds(),
                shard_cpu_seconds: vec![process::get_thread_cpu_seconds()],
                shard_run_queue_seconds_total: process::get_thread_run_queue_seconds(),
                stages,
                log_retained_bytes: self.log.get_retained_bytes(),
                background_thread_count: self.background.get_thread_count(),
                stuck_executions_total: self.background.get_stuck_count(),
                request_durations: self.sampler.get_histogram().clone(),
                ..self.report.clone()
            },
        }
    }
}
