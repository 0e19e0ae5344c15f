//! The UDP socket that the links of a client share, so that a link takes no file descriptor of its own.

use std::{
    io,
    net::IpAddr,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{net::UdpSocket, task::AbortHandle};
use vatline_link::{MAX_DATAGRAM_BYTES, bind_udp_socket, get_link_id};

use super::Connection;

/// The connection of each link id.
type Recipients = Mutex<FxHashMap<u64, Weak<Connection>>>;

/// One socket for each local address, for as long as a connection uses it.
#[derive(Default)]
pub(crate) struct DatagramSockets(Mutex<FxHashMap<IpAddr, Weak<DatagramSocket>>>);

pub(crate) struct DatagramSocket {
    pub socket: Arc<UdpSocket>,
    recipients: Arc<Recipients>,
    reader: AbortHandle,
}

impl DatagramSockets {
    /// Returns the socket at `local_address`, which from now on passes the packets for `link_id` to `connection`.
    pub fn register_link(
        &self,
        local_address: IpAddr,
        link_id: u64,
        connection: &Arc<Connection>,
    ) -> io::Result<Arc<DatagramSocket>> {
        let mut sockets = self.0.lock();
        let shared = match sockets.get(&local_address).and_then(Weak::upgrade) {
            Some(shared) => shared,
            None => {
                let socket = Arc::new(UdpSocket::from_std(bind_udp_socket((local_address, 0).into())?)?);
                let recipients = Arc::<Recipients>::default();
                let reader = tokio::spawn(read_packets(socket.clone(), recipients.clone())).abort_handle();
                Arc::new(DatagramSocket { socket, recipients, reader })
            }
        };
        sockets.insert(local_address, Arc::downgrade(&shared));
        shared.recipients.lock().insert(link_id, Arc::downgrade(connection));
        Ok(shared)
    }
}

impl Drop for DatagramSocket {
    fn drop(&mut self) {
        self.reader.abort();
    }
}

/// If it ends after an error, the links move to TCP.
async fn read_packets(socket: Arc<UdpSocket>, recipients: Arc<Recipients>) {
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    while let Ok((byte_count, source)) = socket.recv_from(&mut buffer).await {
        let packet = &buffer[..byte_count];
        if let Some(connection) = get_link_id(packet).and_then(|link_id| recipients.lock().get(&link_id)?.upgrade()) {
            connection.handle_packet(source, packet);
        }
    }
}
