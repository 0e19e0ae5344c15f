//! The byte stream between two nodes, or between the Rust client and a node.
//!
//! A [`Link`] starts on a TLS connection, which authenticates both sides and whose end is the link's end. It then opens
//! a QUIC connection beside it. Small writes travel as QUIC datagrams, which are repeated within a few round trips if
//! they are lost and mostly need no acknowledgement of their own; see [`Channel`]. Large writes, and all writes while
//! datagrams do not arrive or QUIC's congestion window is full, travel on TCP.
//!
//! Only [`configure_tcp_socket`] makes system calls on a socket.
//!
//! # Invariants
//! - The receiver gets exactly the bytes that were sent, in order, for as long as the TLS connection lives.
//! - No datagram is sent or accepted before the TLS connection has confirmed that both sides hold the same QUIC session.
//! - Every buffer has a maximum, whatever the other side sends.

mod channel;
mod link;
mod quic;
mod reassembly;
mod round_trip;
mod socket;
#[cfg(test)]
mod tests;

pub use channel::{Channel, Header, Paths, SegmentKind};
pub use link::{ALPN_PROTOCOL, Link, LinkError, MAX_WRITE_BYTES, PacketKind};
pub use quic::{MAX_DATAGRAM_BYTES, PathConfig, Side, get_link_id};
pub use socket::{bind_udp_socket, configure_tcp_socket, get_max_segment_bytes};

/// The transports that `journal/transport.md` compares, selected by `VATLINE_TRANSPORT=carrier,ack_ms,tcp_timer_ms`.
pub struct Experiment {
    /// `tcp`, `hedged`, `quic` or `link`.
    pub carrier: String,
    pub acknowledgement_delay: std::time::Duration,
    /// 0 keeps the kernel's timers.
    pub tcp_timer_ms: u64,
}

pub static EXPERIMENT: std::sync::LazyLock<Experiment> = std::sync::LazyLock::new(|| {
    let text = std::env::var("VATLINE_TRANSPORT").unwrap_or("link,8,8".into());
    let fields: Vec<_> = text.split(',').collect();
    Experiment {
        carrier: fields[0].into(),
        acknowledgement_delay: std::time::Duration::from_millis(fields[1].parse().unwrap()),
        tcp_timer_ms: fields[2].parse().unwrap(),
    }
});
