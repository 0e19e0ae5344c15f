//! Tells a running response that its client may have closed the connection.
//!
//! Half-closed connections get their responses, so hyper does not read during one, and notices a closed client only when a write
//! fails. A response that rarely writes would keep its resources for long.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::watch,
};

/// An extension of each request.
#[derive(Clone)]
pub struct InputSignal(watch::Receiver<bool>);

impl InputSignal {
    /// Returns while the socket has unread input: an end of file, an error, or bytes such as a closing TLS alert.
    pub async fn wait_for_input(&mut self) {
        // An error means that the socket is closed.
        let _ = self.0.wait_for(|has_input| *has_input).await;
    }
}

/// A socket that updates its [`InputSignal`] when it is flushed, which hyper does whenever its task wakes.
pub struct SignalingSocket {
    socket: TcpStream,
    has_input: watch::Sender<bool>,
}

impl SignalingSocket {
    pub fn new(socket: TcpStream) -> (Self, InputSignal) {
        let (has_input, receiver) = watch::channel(false);
        (Self { socket, has_input }, InputSignal(receiver))
    }
}

impl AsyncRead for SignalingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for SignalingSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let has_input = self.socket.poll_peek(context, &mut ReadBuf::new(&mut [0])).is_ready();
        self.has_input.send_if_modified(|value| std::mem::replace(value, has_input) != has_input);
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
