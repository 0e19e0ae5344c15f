//! Loopback ports for the clusters of tests that run at the same time, in one process or in several.

use std::{
    hash::{BuildHasher, RandomState},
    io, mem,
    net::{Ipv4Addr, TcpListener, UdpSocket},
};

/// Nodes need the UDP ports with their own numbers.
const RESERVATION_OFFSET: u16 = 32_000;

/// Returns the first of `port_count` free TCP ports, below the range from which the system assigns ports.
///
/// A port looks free before its node has started and while that node is down. So this process holds a UDP port that stands
/// for it until it exits, and no other caller gets that port.
pub fn reserve_ports(port_count: u16) -> u16 {
    let reserve_port = |port| {
        let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + RESERVATION_OFFSET))?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(|_| reservation)
    };
    loop {
        let base_port = 20_000 + (RandomState::new().hash_one(()) % 12_000) as u16;
        if let Ok(reservations) = (base_port..base_port + port_count).map(reserve_port).collect::<io::Result<Vec<_>>>()
        {
            mem::forget(reservations);
            return base_port;
        }
    }
}
