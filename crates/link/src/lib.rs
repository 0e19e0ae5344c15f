//! The byte stream between two nodes, or between the Rust client and a node.
//!
//! A [`Link`] starts on a TLS connection, which authenticates both sides and whose end is the link's end. It then opens
//! a QUIC connection beside it. Small writes travel as QUIC datagrams, which are repeated within a few round trips if
//! they are lost and mostly need no acknowledgement of their own; see [`Channel`]. Large writes, and all writes while
//! the link is busy, datagrams do not arrive or QUIC's congestion window is full, travel on TCP.
//!
//! Only [`configure_tcp_socket`] makes system calls on a socket.
//!
//! # Invariants
//! - The receiver gets exactly the bytes that were sent, in order, for as long as the TLS connection lives.
//! - No datagram is sent or accepted before the TLS connection has confirmed that both sides hold the same QUIC session.
//! - Every buffer has a maximum, whatever the other side sends.

mod channel;
pub mod experiment;
mod link;
mod quic;
mod rate;
mod reassembly;
mod round_trip;
mod socket;
#[cfg(test)]
mod tests;
mod traffic;
mod transit;

pub use channel::{Channel, Header, Paths, SegmentKind};
pub use link::{ALPN_PROTOCOL, Link, LinkError, MAX_WRITE_BYTES, PacketKind};
pub use quic::{MAX_DATAGRAM_BYTES, PathConfig, Side, get_link_id};
pub use socket::{bind_udp_socket, configure_tcp_socket, get_max_segment_bytes};
pub use traffic::TrafficMonitor;
