//! The socket options of links.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
};

use socket2::SockRef;

/// The kernel reduces it to its own maximum.
const UDP_BUFFER_BYTES: usize = 4 << 20;

/// Returns a non-blocking socket that many links can share.
pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    // Smaller buffers only lose more packets in a burst.
    let _ = SockRef::from(&socket).set_recv_buffer_size(UDP_BUFFER_BYTES);
    let _ = SockRef::from(&socket).set_send_buffer_size(UDP_BUFFER_BYTES);
    Ok(socket)
}

/// Returns the segment size of a connected TCP socket, or 0 if it is unknown.
pub fn get_max_segment_bytes(socket: &impl AsFd) -> usize {
    SockRef::from(socket).tcp_mss().unwrap_or(0) as usize
}

/// Lowers TCP's minimum retransmission timeout from 200 ms, and its acknowledgement delay to match. Both ends of a
/// connection must do so. Kernels before Linux 6.15 lack the options, and keep their timers.
pub fn configure_tcp_socket(socket: &impl AsFd) {
    #[cfg(target_os = "linux")]
    {
        // From `linux/tcp.h`.
        const TCP_RTO_MIN_US: i32 = 45;
        const TCP_DELACK_MAX_US: i32 = 46;
        // The kernel refuses less than two of its ticks, which last 1 to 10 ms.
        let _is_set = [8000, 20_000].into_iter().any(|time_us| {
            set_tcp_option(socket, TCP_DELACK_MAX_US, time_us) && set_tcp_option(socket, TCP_RTO_MIN_US, time_us)
        });
    }
    let _ = socket;
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library wraps these options yet")]
fn set_tcp_option(socket: &impl AsFd, option: i32, value: i32) -> bool {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd());
    let value_bytes = size_of_val(&value) as libc::socklen_t;
    // SAFETY: `socket` keeps the descriptor open, and the kernel reads only `value_bytes` bytes of `value`.
    unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, (&raw const value).cast(), value_bytes) == 0 }
}
