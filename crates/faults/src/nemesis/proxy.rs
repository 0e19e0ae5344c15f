//! Loopback proxies in front of the nodes. A cut link withholds its bytes until it heals, as TCP does after lost
//! packets, and drops its datagrams. Each direction is cut by itself. Traffic of other processes than nodes is never cut.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream, UdpSocket,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{OnceCell, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::socket_owners::SocketOwners;

/// The connections of most commands end before this.
const SOURCE_LOOKUP_DELAY: Duration = Duration::from_millis(500);
/// As in a router that translates addresses, a source that gets no packet for this long is forgotten.
const UDP_MAPPING_TIMEOUT: Duration = Duration::from_secs(5);

/// From a sending node to a receiving node.
pub type Link = (u32, u32);

#[derive(Default)]
pub struct Network {
    pub socket_owners: SocketOwners,
    /// The node that sends from each UDP port.
    pub node_ports: Mutex<BTreeMap<u16, u32>>,
    cut_links: watch::Sender<BTreeSet<Link>>,
}

impl Network {
    /// Replaces the set of cut links.
    pub fn cut_links(&self, links: impl IntoIterator<Item = Link>) {
        self.cut_links.send_replace(links.into_iter().collect());
    }

    /// Forwards the connections of `listener` to `node`, which listens on `node_port`.
    pub async fn run_proxy(self: Arc<Self>, listener: TcpListener, node: u32, node_port: u16) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = listener.accept().await {
            while connections.try_join_next().is_some() {}
            connections.spawn(self.clone().forward_connection(stream, node, node_port));
        }
    }

    /// Forwards the packets of `socket` to `node_port`, from one socket for each source.
    pub async fn run_udp_proxy(self: Arc<Self>, socket: UdpSocket, node_port: u16) {
        let (socket, mut buffer) = (Arc::new(socket), vec![0; 64 * 1024]);
        let (mut mappings, mut reply_tasks) = (BTreeMap::<SocketAddr, Weak<UdpSocket>>::new(), JoinSet::new());
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            while reply_tasks.try_join_next().is_some() {}
            let outbound = match mappings.get(&source).and_then(Weak::upgrade) {
                Some(outbound) => outbound,
                None => {
                    let Ok(outbound) = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.map(Arc::new) else { continue };
                    mappings.insert(source, Arc::downgrade(&outbound));
                    reply_tasks.spawn(self.clone().forward_replies(outbound.clone(), socket.clone(), source));
                    outbound
                }
            };
            self.forward_packet(&outbound, &buffer[..length], source, (Ipv4Addr::LOCALHOST, node_port).into()).await;
        }
    }

    async fn forward_replies(
        self: Arc<Self>,
        outbound: Arc<UdpSocket>,
        inbound: Arc<UdpSocket>,
        destination: SocketAddr,
    ) {
        let mut buffer = vec![0; 64 * 1024];
        while let Ok(Ok((length, source))) = timeout(UDP_MAPPING_TIMEOUT, outbound.recv_from(&mut buffer)).await {
            self.forward_packet(&inbound, &buffer[..length], source, destination).await;
        }
    }

    async fn forward_packet(&self, socket: &UdpSocket, packet: &[u8], source: SocketAddr, destination: SocketAddr) {
        let [sender, receiver] =
            [source, destination].map(|address| self.node_ports.lock().get(&address.port()).copied());
        if sender.zip(receiver).is_none_or(|link| !self.cut_links.borrow().contains(&link)) {
            // A failure is a lost packet.
            let _ = socket.send_to(packet, destination).await;
        }
    }

    async fn forward_connection(self: Arc<Self>, mut inbound: TcpStream, node: u32, node_port: u16) -> io::Result<()> {
        let mut outbound = TcpStream::connect((Ipv4Addr::LOCALHOST, node_port)).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        // The lookup can be slow, so it delays bytes only while some link is cut.
        let (source, ports) = (OnceCell::new(), [inbound.peer_addr()?.port(), inbound.local_addr()?.port()]);
        let accept_time = Instant::now();
        let get_source = || source.get_or_init(|| self.socket_owners.find_node(ports, accept_time));
        let prefetch_source = async {
            sleep(SOURCE_LOOKUP_DELAY).await;
            get_source().await;
            std::future::pending().await
        };
        let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
            (inbound.split(), outbound.split());
        let inbound_link = async { get_source().await.map(|source| (source, node)) }.shared();
        let outbound_link = async { get_source().await.map(|source| (node, source)) }.shared();
        tokio::select! {
            result = self.forward_bytes(inbound_reader, outbound_writer, inbound_link) => result,
            result = self.forward_bytes(outbound_reader, inbound_writer, outbound_link) => result,
            result = prefetch_source => result,
        }
    }

    async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        link: impl Future<Output = Option<Link>> + Clone,
    ) -> io::Result<()> {
        let (mut buffer, mut cut_links) = (vec![0; 64 * 1024], self.cut_links.subscribe());
        loop {
            let result = reader.read(&mut buffer).await;
            // The end of the stream does not cross a cut link either.
            let is_any_link_cut = !cut_links.borrow().is_empty();
            if is_any_link_cut && let Some(link) = link.clone().await {
                cut_links.wait_for(|links| !links.contains(&link)).await.map_err(io::Error::other)?;
            }
            match result? {
                0 => return Ok(()),
                length => writer.write_all(&buffer[..length]).await?,
            }
        }
    }
}
