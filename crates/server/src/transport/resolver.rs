//! Name resolution off the protocol thread.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, mpsc},
    thread,
};

use mio::Waker;
use vatline_model::NodeId;

pub struct Resolution {
    pub node: NodeId,
    pub address: String,
    pub result: io::Result<Vec<SocketAddr>>,
}

pub struct Resolver {
    sender: mpsc::Sender<Resolution>,
    receiver: mpsc::Receiver<Resolution>,
    waker: Arc<Waker>,
}

impl Resolver {
    pub fn new(waker: Arc<Waker>) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender, receiver, waker }
    }

    /// Resolves `address` on a thread of its own, so that one slow name delays no other.
    pub fn start_resolution(&self, node: NodeId, address: String) -> io::Result<()> {
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        thread::Builder::new().name("resolver".into()).spawn(move || {
            let result = address.to_socket_addrs().map(Iterator::collect);
            // Both calls fail only after the node has stopped.
            let _ = sender.send(Resolution { node, address, result });
            let _ = waker.wake();
        })?;
        Ok(())
    }

    pub fn poll_resolution(&self) -> Option<Resolution> {
        self.receiver.try_recv().ok()
    }
}
