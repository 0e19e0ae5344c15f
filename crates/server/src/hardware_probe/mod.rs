//! Measures round trips and syncs on threads of their own, at an operator's request.
//!
//! A probe sends packets only to the hosts of members, and echoes only those that have its random id.

mod core_times;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use vatline_model::{
    NodeId,
    admin::hardware_probe::{MAX_PROBE_DURATION_MS, ProbeReport, ProbeRequest},
};

use self::core_times::{CoreCounters, unpin_thread};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
const PACKET_TIMEOUT: Duration = Duration::from_millis(500);
const BLOCK: [u8; 4096] = [1; 4096];
/// The probe's id and a sequence number.
const PACKET_BYTES: usize = 16;

/// Its threads end when it is dropped, or at `deadline`.
struct OpenProbe {
    id: u64,
    port: u16,
    deadline: Instant,
    _echo_guard: Arc<()>,
    phase: Phase,
}

enum Phase {
    Echoing,
    Measuring(Arc<Mutex<ProbeReport>>),
    Finished(ProbeReport),
}

pub struct HardwareProbe {
    listen_ip: IpAddr,
    data_directory: PathBuf,
    probe: Option<OpenProbe>,
}

impl HardwareProbe {
    pub fn new(listen_ip: IpAddr, data_directory: PathBuf) -> Self {
        Self { listen_ip, data_directory, probe: None }
    }

    /// A repeated request has the answer of the first. `find_address` returns the `host:port` of a member.
    pub fn handle_request(
        &mut self,
        request: ProbeRequest,
        find_address: impl Fn(NodeId) -> Option<String>,
    ) -> anyhow::Result<Value> {
        let (ProbeRequest::Open { id, .. } | ProbeRequest::Start { id, .. } | ProbeRequest::Finish { id }) = request;
        if let ProbeRequest::Open { duration_ms, .. } = request
            && self.probe.as_ref().is_none_or(|probe| probe.id != id)
        {
            self.probe = Some(self.open_probe(id, duration_ms)?);
        }
        let probe = self.probe.as_mut().filter(|probe| probe.id == id);
        let probe = probe.with_context(|| format!("no probe with id={id} is open"))?;
        match (request, &probe.phase) {
            (ProbeRequest::Open { .. }, _) => return Ok(probe.port.into()),
            (ProbeRequest::Start { peer_ports, .. }, Phase::Echoing) => {
                let find_peer = |(node, port)| {
                    anyhow::Ok((find_address(node).with_context(|| format!("node={node} is no member"))?, port))
                };
                let peers: Vec<_> = peer_ports.into_iter().map(find_peer).collect::<Result<_, _>>()?;
                let report = Arc::default();
                let (directory, deadline, target) =
                    (self.data_directory.clone(), probe.deadline, Arc::downgrade(&report));
                start_thread(move || measure_hardware(id, &peers, &directory, deadline, &target))?;
                probe.phase = Phase::Measuring(report);
            }
            (ProbeRequest::Finish { .. }, Phase::Measuring(report)) => {
                let report = std::mem::take(&mut *report.lock().expect("no holder of the lock panics"));
                probe.phase = Phase::Finished(report);
            }
            _ => {}
        }
        Ok(if let Phase::Finished(report) = &probe.phase { json!(report) } else { Value::Null })
    }

    fn open_probe(&self, id: u64, duration_ms: u64) -> anyhow::Result<OpenProbe> {
        ensure!(duration_ms <= MAX_PROBE_DURATION_MS, "duration_ms={duration_ms} exceeds {MAX_PROBE_DURATION_MS}");
        let socket = UdpSocket::bind((self.listen_ip, 0)).context("cannot bind the probe's socket")?;
        socket.set_read_timeout(Some(PACKET_TIMEOUT))?;
        let (port, deadline) = (socket.local_addr()?.port(), Instant::now() + Duration::from_millis(duration_ms));
        let echo_guard = Arc::new(());
        let guard = Arc::downgrade(&echo_guard);
        start_thread(move || {
            unpin_thread();
            let mut packet = [0; PACKET_BYTES];
            while guard.strong_count() > 0 && Instant::now() < deadline {
                if let Ok((PACKET_BYTES, source)) = socket.recv_from(&mut packet)
                    && packet.starts_with(&id.to_le_bytes())
                {
                    // The sender counts a missing echo.
                    _ = socket.send_to(&packet, source);
                }
            }
            Ok(())
        })?;
        Ok(OpenProbe { id, port, deadline, _echo_guard: echo_guard, phase: Phase::Echoing })
    }
}

fn start_thread(run_probe: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    let run_and_log = || run_probe().unwrap_or_else(|error| tracing::warn!(%error, "the hardware probe has failed"));
    thread::Builder::new().name("probe".into()).spawn(run_and_log).map(drop)
}

fn connect_to_peer((address, port): &(String, u16)) -> io::Result<UdpSocket> {
    let ip = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?.ip();
    let local_ip: IpAddr = if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((local_ip, 0))?;
    socket.connect(SocketAddr::new(ip, *port))?;
    socket.set_read_timeout(Some(PACKET_TIMEOUT))?;
    Ok(socket)
}

fn measure_duration_us(operation: impl FnOnce() -> io::Result<()>) -> io::Result<u32> {
    let start_time = Instant::now();
    operation().map(|()| start_time.elapsed().as_micros() as u32)
}

fn exchange_packet(socket: &UdpSocket, id: u64, sequence: usize) -> io::Result<()> {
    let (packet, mut echo) = ([id.to_le_bytes(), (sequence as u64).to_le_bytes()].concat(), [0; PACKET_BYTES]);
    socket.send(&packet)?;
    // The echo of an earlier packet can arrive after its timeout.
    while echo != *packet {
        socket.recv(&mut echo)?;
    }
    Ok(())
}

fn measure_hardware(
    id: u64,
    peers: &[(String, u16)],
    directory: &Path,
    deadline: Instant,
    report: &Weak<Mutex<ProbeReport>>,
) -> io::Result<()> {
    let cores = unpin_thread();
    let first_counters = CoreCounters::read(&cores);
    let sockets: Vec<_> = peers.iter().map(connect_to_peer).collect::<Result<_, _>>()?;
    let file = tempfile::tempfile_in(directory)?;
    let sync_block = || file.write_all_at(&BLOCK, 0).and_then(|()| file.sync_data());
    // Like the log, the samples overwrite a block that is already allocated.
    sync_block()?;
    for sequence in (0..).take_while(|_| Instant::now() < deadline) {
        let socket = sockets.get(sequence % sockets.len().max(1));
        let round_trip_us = socket.map(|socket| measure_duration_us(|| exchange_packet(socket, id, sequence)));
        let sync_us = measure_duration_us(sync_block)?;
        let counters = sequence.is_multiple_of(8).then(|| CoreCounters::read(&cores)).flatten();
        {
            let Some(report) = report.upgrade() else { break };
            let mut report = report.lock().expect("no holder of the lock panics");
            report.syncs_us.push(sync_us);
            report.lost_packet_count += u64::from(matches!(round_trip_us, Some(Err(_))));
            report.round_trips_us.extend(round_trip_us.and_then(Result::ok));
            report.core_times =
                counters.zip(first_counters).map(|(last, first)| last.subtract(first)).or(report.core_times);
        }
        thread::sleep(SAMPLE_INTERVAL);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_measures_only_against_members_and_repeats_its_answers() {
        let directory = tempfile::tempdir().unwrap();
        let mut probe = HardwareProbe::new(Ipv4Addr::LOCALHOST.into(), directory.path().into());
        let find_address = |node| (node == NodeId(1)).then(|| "127.0.0.1:1".to_owned());
        let open = ProbeRequest::Open { id: 7, duration_ms: 600_000 };
        let port = probe.handle_request(open.clone(), find_address).unwrap();
        assert_eq!(probe.handle_request(open, find_address).unwrap(), port);
        let create_start =
            |id, node| ProbeRequest::Start { id, peer_ports: [(NodeId(node), port.as_u64().unwrap() as u16)].into() };
        for (request, expected) in [
            (create_start(8, 1), "no probe with id=8"),
            (create_start(7, 2), "node=2 is no member"),
            (ProbeRequest::Open { id: 9, duration_ms: u64::MAX }, "exceeds"),
        ] {
            assert!(probe.handle_request(request, find_address).unwrap_err().to_string().contains(expected));
        }

        probe.handle_request(create_start(7, 1), find_address).unwrap();
        let Some(OpenProbe { phase: Phase::Measuring(report), .. }) = &probe.probe else {
            panic!("it has not started")
        };
        while report.lock().unwrap().round_trips_us.len() < 2 {
            assert_eq!(Arc::weak_count(report), 1, "the thread has ended");
            thread::sleep(SAMPLE_INTERVAL);
        }
        let answers = [(); 2].map(|()| probe.handle_request(ProbeRequest::Finish { id: 7 }, find_address).unwrap());
        let report: ProbeReport = serde_json::from_value(answers[0].clone()).unwrap();
        assert_eq!(answers[0], answers[1]);
        assert_eq!(report.syncs_us.len() as u64, report.round_trips_us.len() as u64 + report.lost_packet_count);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
