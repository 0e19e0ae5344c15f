//! Length-prefixed frames over TLS on one non-blocking socket, or over a link if the other side supports it.

use std::{
    io::{self, BufRead, Write},
    net::SocketAddr,
    time::Instant,
};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use serde::{Serialize, de::DeserializeOwned};
use vatline_link::{ALPN_PROTOCOL, Link, LinkError, MAX_WRITE_BYTES, PacketKind, PathConfig, Side, TrafficMonitor};
use vatline_model::client::{FRAME_HEADER_BYTES, append_frame, get_frame_length};

/// The most ciphertext that waits inside rustls, and thereby the size of one `writev`.
const MAX_CIPHERTEXT_BYTES: usize = 256 << 10;
/// An empty queue frees a larger buffer, because a connection that stays busy would keep it forever.
const MAX_KEPT_QUEUE_BYTES: usize = 16 << 20;
/// With this many bytes of unread frames, datagrams are dropped.
const MAX_DATAGRAM_INPUT_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    #[error("closed by the other side")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("frame_bytes={frame_bytes} exceeds max_frame_bytes={max_frame_bytes}")]
    OversizedFrame { frame_bytes: usize, max_frame_bytes: usize },
    #[error("{0}")]
    Protocol(String),
}

/// Decodes a frame that holds one message. `postcard::from_bytes` would ignore any bytes after it.
pub fn decode_message<T: DeserializeOwned>(frame: &[u8]) -> Result<T, String> {
    match postcard::take_from_bytes(frame).map_err(|error| error.to_string())? {
        (message, []) => Ok(message),
        (_, remaining) => Err(format!("trailing_bytes={} follow the message", remaining.len())),
    }
}

/// Frames that wait to be encrypted.
#[derive(Default)]
pub struct FrameQueue {
    bytes: Vec<u8>,
    /// The start of the bytes that still wait.
    offset: usize,
}

impl FrameQueue {
    /// The frame is the concatenation of `prefix` and `body`.
    pub fn push_frame(&mut self, prefix: &[u8], body: &[u8]) {
        self.bytes.extend_from_slice(&((prefix.len() + body.len()) as u32).to_le_bytes());
        self.bytes.extend_from_slice(prefix);
        self.bytes.extend_from_slice(body);
    }

    pub fn push_message<T: Serialize>(&mut self, message: &T) {
        append_frame(&mut self.bytes, message);
    }

    pub fn append(&mut self, other: Self) {
        self.bytes.extend_from_slice(other.as_bytes());
    }

    pub fn len(&self) -> usize {
        self.as_bytes().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn as_bytes(&self) -> &[u8] {
        &self.bytes[self.offset..]
    }

    fn get_spare_bytes(&self) -> usize {
        self.bytes.capacity() - self.len()
    }

    fn consume_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
        if self.offset >= self.len() {
            self.bytes.drain(..std::mem::take(&mut self.offset));
            if self.bytes.is_empty() && self.bytes.capacity() > MAX_KEPT_QUEUE_BYTES {
                self.bytes = Vec::new();
            }
        }
    }
}

pub struct FramedStream {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub output: FrameQueue,
    pub link: Option<Box<Link>>,
    pub is_link_due: bool,
    /// The link's id, side and traffic monitor, until the TLS handshake shows whether there is a link.
    link_setup: Option<(u64, Side, TrafficMonitor)>,
    /// What the link has put on the TLS connection.
    link_output: FrameQueue,
    /// Plaintext that starts at a frame boundary. It grows as bytes arrive, never by an announced length.
    input: BytesMut,
    /// The allocation of `input` when a frame was last consumed. Its `capacity` omits the consumed bytes.
    input_allocation_bytes: usize,
    /// What the socket has delivered, if the TLS handshake is unfinished. rustls may hold all of it.
    handshake_bytes: usize,
    /// What waits inside rustls because the socket is full.
    ciphertext_bytes: usize,
    /// False once a read has drained the socket, until the next readiness event.
    is_readable: bool,
    /// A short read does not prove that the socket is drained if an end of file or an error follows the data.
    is_closing: bool,
    /// The other side has sent a `close_notify` alert. It may keep its socket open until it receives ours.
    has_close_notify: bool,
}

impl FramedStream {
    /// Lets the acknowledgement of the next input share the packet of its reply. A failure costs only a packet.
    pub fn delay_acknowledgements(&self) {
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&self.socket).set_tcp_quickack(false);
    }

    pub fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        link_id: u64,
        side: Side,
        traffic: TrafficMonitor,
    ) -> Self {
        tls.set_buffer_limit(Some(MAX_CIPHERTEXT_BYTES));
        Self {
            socket,
            tls,
            output: FrameQueue::default(),
            link: None,
            is_link_due: false,
            link_setup: Some((link_id, side, traffic)),
            link_output: FrameQueue::default(),
            input: BytesMut::new(),
            input_allocation_bytes: 0,
            handshake_bytes: 0,
            ciphertext_bytes: 0,
            is_readable: false,
            is_closing: false,
            has_close_notify: false,
        }
    }

    pub fn handle_readiness(&mut self, event: &mio::event::Event) {
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_closing;
    }

    /// Returns true if [`Self::read_socket`] or [`Self::peek_frame`] can make progress without a new event.
    pub fn has_input(&self) -> bool {
        self.is_readable || self.has_close_notify || self.has_frame()
    }

    pub fn has_frame(&self) -> bool {
        get_frame_length(&self.input).is_some_and(|frame_bytes| self.input.len() - FRAME_HEADER_BYTES >= frame_bytes)
    }

    pub fn has_partial_frame(&self) -> bool {
        (!self.input.is_empty() && !self.has_frame())
            || self.link.as_ref().is_some_and(|link| link.has_partial_record())
    }

    pub fn has_output(&self) -> bool {
        self.get_output_bytes() > 0 || self.tls.wants_write() || self.is_link_due
    }

    pub fn get_output_bytes(&self) -> usize {
        self.output.len() + self.link_output.len()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        let link_bytes = self.link.as_ref().map_or(0, |link| link.get_buffered_bytes());
        self.handshake_bytes + self.ciphertext_bytes + self.input.len() + self.get_output_bytes() + link_bytes
    }

    /// Returns what the buffers occupy beyond [`Self::get_buffered_bytes`].
    pub fn get_spare_bytes(&self) -> usize {
        self.get_spare_input_bytes() + self.output.get_spare_bytes() + self.link_output.get_spare_bytes()
    }

    fn get_spare_input_bytes(&self) -> usize {
        self.input_allocation_bytes.max(self.input.capacity()) - self.input.len()
    }

    /// See [`Link::handle_packet`].
    pub fn handle_packet(&mut self, now: Instant, source: SocketAddr, packet: &[u8]) -> Result<bool, StreamError> {
        let has_space = self.input.len() < MAX_DATAGRAM_INPUT_BYTES || !self.has_frame();
        let Some(link) = self.link.as_mut().filter(|_| has_space) else { return Ok(false) };
        Ok(link.handle_packet(now, source, packet, &mut self.input)?)
    }

    fn start_link(&mut self, now: Instant) {
        let Some((link_id, side, traffic)) = self.link_setup.take_if(|_| !self.tls.is_handshaking()) else { return };
        if self.tls.alpn_protocol() == Some(ALPN_PROTOCOL) {
            vatline_link::configure_tcp_socket(&self.socket);
            let max_segment_bytes = vatline_link::get_max_segment_bytes(&self.socket);
            self.link = Some(Box::new(Link::new(now, PathConfig { link_id, side, max_segment_bytes }, traffic)));
        }
    }

    /// Reads the socket at most once, decrypts, and returns the number of bytes read.
    ///
    /// The read goes through `scratch` because rustls would ask the socket for only 4 KiB at a time.
    pub fn read_socket(&mut self, now: Instant, scratch: &mut [u8]) -> Result<usize, StreamError> {
        if self.has_close_notify {
            return Err(StreamError::Closed);
        } else if !self.is_readable {
            return Ok(0);
        }
        let byte_count = match io::Read::read(&mut self.socket, scratch) {
            Ok(0) => return Err(StreamError::Closed),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(0);
            }
            Err(error) => return Err(error.into()),
        };
        self.is_readable = byte_count == scratch.len() || self.is_closing;

        let mut ciphertext = &scratch[..byte_count];
        // `read_tls` returns 0 after a `close_notify` alert.
        while !ciphertext.is_empty() && self.tls.read_tls(&mut ciphertext)? > 0 {
            let state = self.tls.process_new_packets()?;
            self.has_close_notify = state.peer_has_closed();
            let mut plaintext_bytes = state.plaintext_bytes_to_read();
            self.start_link(now);
            let mut reader = self.tls.reader();
            while plaintext_bytes > 0 {
                let chunk = reader.fill_buf()?;
                let chunk_bytes = chunk.len();
                match &mut self.link {
                    Some(link) => link.handle_stream_bytes(now, chunk, &mut self.input)?,
                    None => self.input.extend_from_slice(chunk),
                }
                reader.consume(chunk_bytes);
                plaintext_bytes -= chunk_bytes;
            }
        }
        self.handshake_bytes = if self.tls.is_handshaking() { self.handshake_bytes + byte_count } else { 0 };
        Ok(byte_count)
    }

    /// Returns the body of the next frame if it is complete. An oversized frame fails as soon as its header arrives.
    pub fn peek_frame(&self, max_frame_bytes: usize) -> Result<Option<&[u8]>, StreamError> {
        match get_frame_length(&self.input) {
            Some(frame_bytes) if frame_bytes > max_frame_bytes => {
                Err(StreamError::OversizedFrame { frame_bytes, max_frame_bytes })
            }
            Some(frame_bytes) => Ok(self.input[FRAME_HEADER_BYTES..].get(..frame_bytes)),
            None => Ok(None),
        }
    }

    /// Removes the frame that [`Self::peek_frame`] returned.
    pub fn consume_frame(&mut self) {
        let frame_bytes = get_frame_length(&self.input).expect("a frame was peeked");
        self.input_allocation_bytes = self.input_allocation_bytes.max(self.input.capacity());
        self.input.advance(FRAME_HEADER_BYTES + frame_bytes);
    }

    /// Encrypts and writes until the output is empty or the socket is full. Returns the number of bytes written.
    pub fn write_socket(
        &mut self,
        now: Instant,
        mut send_packet: impl FnMut(PacketKind, SocketAddr, &[u8]),
    ) -> Result<usize, StreamError> {
        let mut total_bytes = 0;
        loop {
            if let Some(link) = &mut self.link {
                let byte_count = if self.link_output.is_empty() { self.output.len().min(MAX_WRITE_BYTES) } else { 0 };
                if std::mem::take(&mut self.is_link_due) || byte_count > 0 {
                    let data = &self.output.as_bytes()[..byte_count];
                    link.transmit(now, data, &mut self.link_output.bytes, &mut send_packet);
                    self.output.consume_bytes(byte_count);
                }
            }
            let plaintext = if self.link.is_some() { &mut self.link_output } else { &mut self.output };
            if !plaintext.is_empty() && !self.tls.is_handshaking() {
                let accepted_bytes = self.tls.writer().write(plaintext.as_bytes())?;
                plaintext.consume_bytes(accepted_bytes);
            }
            if !self.tls.wants_write() {
                self.ciphertext_bytes = 0;
                return Ok(total_bytes);
            }
            match self.tls.write_tls(&mut self.socket) {
                Ok(byte_count) => total_bytes += byte_count,
                // `NotConnected` is how some systems report a connection that is still being established.
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected) => {
                    self.ciphertext_bytes = self.tls.process_new_packets()?.tls_bytes_to_write();
                    return Ok(total_bytes);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Makes one attempt to send the remaining output and a final TLS alert, which tell the other side why it ends.
    pub fn close(mut self) {
        if let Some(link) = &mut self.link {
            link.disable_datagrams();
            self.is_link_due = true;
        }
        if self.write_socket(Instant::now(), |_, _, _| {}).is_ok() {
            self.tls.send_close_notify();
            let _ = self.tls.write_tls(&mut self.socket);
        }
    }

    /// Shrinks the buffers that are less than half full, so that an idle connection holds only its TLS state.
    pub fn release_buffers(&mut self) {
        if self.get_spare_input_bytes() > self.input.len() {
            (self.input, self.input_allocation_bytes) = (self.input[..].into(), 0);
        }
        for queue in [&mut self.output, &mut self.link_output] {
            if queue.get_spare_bytes() > queue.len() {
                *queue = FrameQueue { bytes: queue.as_bytes().into(), offset: 0 };
            }
        }
        self.link.iter_mut().for_each(|link| link.release_buffers());
    }
}
