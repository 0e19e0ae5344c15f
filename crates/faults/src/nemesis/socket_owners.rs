//! Finds the node that has opened a TCP connection. It needs Linux's `/proc`.
//!
//! A scan visits every socket of the machine, and a cluster opens all its connections at once. So one scan runs at a time,
//! and answers for every connection that preceded it. Parallel scans would stall the proxies, and with them all links.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    time::Instant,
};

use parking_lot::Mutex;
use tokio::task::spawn_blocking;

/// The local and the remote port of a socket.
type PortPair = [u16; 2];

#[derive(Default)]
pub struct SocketOwners {
    /// The process id of each running node.
    pub process_ids: Mutex<BTreeMap<u32, u32>>,
    last_scan: tokio::sync::Mutex<Option<Scan>>,
}

struct Scan {
    start_time: Instant,
    owners: HashMap<PortPair, u32>,
}

impl SocketOwners {
    /// Returns the node that owns the socket with `ports`, which was connected before `accept_time`.
    pub async fn find_node(&self, ports: PortPair, accept_time: Instant) -> Option<u32> {
        let mut last_scan = self.last_scan.lock().await;
        if last_scan.as_ref().is_none_or(|scan| scan.start_time <= accept_time) {
            let (start_time, process_ids) = (Instant::now(), self.process_ids.lock().clone());
            let owners = spawn_blocking(move || scan_sockets(&process_ids)).await.ok()??;
            *last_scan = Some(Scan { start_time, owners });
        }
        last_scan.as_ref()?.owners.get(&ports).copied()
    }
}

fn scan_sockets(process_ids: &BTreeMap<u32, u32>) -> Option<HashMap<PortPair, u32>> {
    let mut nodes_by_inode = HashMap::new();
    for (&node, process_id) in process_ids {
        let descriptors = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
        nodes_by_inode.extend(descriptors.filter_map(|entry| {
            let target = fs::read_link(entry.path()).ok()?;
            Some((target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.to_owned(), node))
        }));
    }
    let parse_port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let parse_line = |line: &str| {
        let mut fields = line.split_whitespace();
        let (local, remote, inode) = (fields.nth(1)?, fields.next()?, fields.nth(6)?);
        Some(([parse_port(local)?, parse_port(remote)?], *nodes_by_inode.get(inode)?))
    };
    Some(fs::read_to_string("/proc/net/tcp").ok()?.lines().filter_map(parse_line).collect())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{Ipv4Addr, TcpListener, TcpStream};

    use super::*;

    fn open_connection(listener: &TcpListener) -> (TcpStream, PortPair, Instant) {
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let ports = [stream.local_addr(), stream.peer_addr()].map(|address| address.unwrap().port());
        (stream, ports, Instant::now())
    }

    #[tokio::test]
    async fn one_scan_answers_for_all_earlier_connections_and_for_no_later_one() {
        let (owners, listener) = (SocketOwners::default(), TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let earlier_connections = [(); 4].map(|()| open_connection(&listener));
        for (node, (_, ports, accept_time)) in (1..).zip(&earlier_connections) {
            // A further scan would name this node.
            *owners.process_ids.lock() = [(node, std::process::id())].into();
            assert_eq!(owners.find_node(*ports, *accept_time).await, Some(1));
        }
        let (_stream, ports, accept_time) = open_connection(&listener);
        assert_eq!(owners.find_node(ports, accept_time).await, Some(4));

        owners.process_ids.lock().clear();
        let (_stream, ports, accept_time) = open_connection(&listener);
        assert_eq!(owners.find_node(ports, accept_time).await, None);
    }
}
