//! Length-prefixed frames over TLS on one non-blocking socket.

use std::io::{self, BufRead, Write};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use serde::{Serialize, de::DeserializeOwned};
use vatline_model::client::{FRAME_HEADER_BYTES, append_frame, get_frame_length};

/// The most ciphertext that waits inside rustls, and thereby the size of one `writev`.
const MAX_CIPHERTEXT_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    #[error("closed by the other side")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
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
    pub fn push_frame(&mut self, body: &[u8]) {
        self.bytes.extend_from_slice(&(body.len() as u32).to_le_bytes());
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

    fn consume_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
        if self.offset >= self.len() {
            self.bytes.drain(..std::mem::take(&mut self.offset));
        }
    }
}

pub struct FramedStream {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub output: FrameQueue,
    /// Plaintext that starts at a frame boundary. It grows as bytes arrive, never by an announced length.
    input: BytesMut,
    /// False once a read has drained the socket, until the next readiness event.
    is_readable: bool,
    /// A short read does not prove that the socket is drained if an end of file or an error follows the data.
    is_closing: bool,
    /// The other side has sent a `close_notify` alert. It may keep its socket open until it receives ours.
    has_close_notify: bool,
}

impl FramedStream {
    /// Lets the acknowledgement of the next input ride on its reply. A failure costs only a packet.
    pub fn delay_acknowledgements(&self) {
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&self.socket).set_tcp_quickack(false);
    }

    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> Self {
        tls.set_buffer_limit(Some(MAX_CIPHERTEXT_BYTES));
        Self {
            socket,
            tls,
            output: FrameQueue::default(),
            input: BytesMut::new(),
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
        !self.input.is_empty() && !self.has_frame()
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty() || self.tls.wants_write()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.input.len() + self.output.len()
    }

    /// Reads the socket at most once, decrypts, and returns the number of bytes read.
    ///
    /// The read goes through `scratch` because rustls would ask the socket for only 4 KiB at a time.
    pub fn read_socket(&mut self, scratch: &mut [u8]) -> Result<usize, StreamError> {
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
            let mut reader = self.tls.reader();
            while plaintext_bytes > 0 {
                let chunk = reader.fill_buf()?;
                let chunk_bytes = chunk.len();
                self.input.extend_from_slice(chunk);
                reader.consume(chunk_bytes);
                plaintext_bytes -= chunk_bytes;
            }
        }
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
        self.input.advance(FRAME_HEADER_BYTES + frame_bytes);
    }

    /// Encrypts and writes until the output is empty or the socket is full. Returns the number of bytes written.
    pub fn write_socket(&mut self) -> Result<usize, StreamError> {
        let mut total_bytes = 0;
        loop {
            if !self.output.is_empty() && !self.tls.is_handshaking() {
                let accepted_bytes = self.tls.writer().write(self.output.as_bytes())?;
                self.output.consume_bytes(accepted_bytes);
            }
            if !self.tls.wants_write() {
                return Ok(total_bytes);
            }
            match self.tls.write_tls(&mut self.socket) {
                Ok(byte_count) => total_bytes += byte_count,
                // `NotConnected` is how some systems report a connection that is still being established.
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected) => {
                    return Ok(total_bytes);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Makes one attempt to send the remaining output and a final TLS alert, which tell the other side why it ends.
    pub fn close(mut self) {
        if self.write_socket().is_ok() {
            self.tls.send_close_notify();
            let _ = self.tls.write_tls(&mut self.socket);
        }
    }

    /// Frees the buffers that are empty, so that an idle connection holds only its TLS state.
    pub fn release_buffers(&mut self) {
        if self.input.is_empty() {
            self.input = BytesMut::new();
        }
        if self.output.is_empty() {
            self.output = FrameQueue::default();
        }
    }
}
