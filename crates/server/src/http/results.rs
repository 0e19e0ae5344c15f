//! Responses that carry a method's result. The result stays encoded, since its JSON can be 20 times as large, and a tree
//! of it 100 times.

use std::{
    convert::Infallible,
    io::{self, BufWriter, Write},
    pin::Pin,
    task::{Context, Poll},
};

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use hyper::body::Frame;
use serde::{Serialize, Serializer, ser::SerializeMap};
use tokio::{sync::mpsc, task::spawn_blocking};
use vatline_client::Error;
use vatline_model::ENCODED_UNDEFINED;
use vatline_value::JsonStream;

/// A result above this size is serialized without holding up the other connections of its thread.
pub const MAX_INLINE_RESULT_BYTES: usize = 256 << 10;
const CHUNK_BYTES: usize = 64 << 10;

/// The document of a committed call or of a query.
pub struct ResultDocument {
    /// `None` for a query.
    pub id: Option<String>,
    /// `None` if it has expired.
    pub result: Option<Bytes>,
    /// Otherwise a method that returns nothing gives `null`.
    pub is_undefined_tagged: bool,
}

impl Serialize for ResultDocument {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut document = serializer.serialize_map(None)?;
        if let Some(id) = &self.id {
            document.serialize_entry("outcome", "committed")?;
            document.serialize_entry("id", id)?;
        }
        match self.result.as_deref() {
            Some(ENCODED_UNDEFINED) if !self.is_undefined_tagged => document.serialize_entry("result", &())?,
            Some(result) => document.serialize_entry("result", &JsonStream::new(result))?,
            None => document.serialize_entry("result_expired", &true)?,
        }
        document.end()
    }
}

impl ResultDocument {
    pub(super) async fn build_response(self) -> Result<Response, Error> {
        let response = match self.result.as_ref().map_or(0, Bytes::len) {
            ..=MAX_INLINE_RESULT_BYTES => self.serialize_response(usize::MAX),
            result_bytes => spawn_blocking(move || self.serialize_response(2 * result_bytes))
                .await
                .unwrap_or_else(|error| Err(error.into())),
        };
        response.map_err(|error| Error::InvalidResponse { cause: error.to_string() })
    }

    /// JSON above `max_buffer_bytes` is only measured, and then serialized again as the client reads it.
    fn serialize_response(self, max_buffer_bytes: usize) -> io::Result<Response> {
        let mut buffer = BoundedBuffer { bytes: Vec::new(), byte_count: 0, max_bytes: max_buffer_bytes };
        serde_json::to_writer(&mut buffer, &self)?;
        let body = if buffer.byte_count <= max_buffer_bytes {
            Body::from(buffer.bytes)
        } else {
            let (sender, receiver) = mpsc::channel(2);
            // It fails only if the connection has ended.
            spawn_blocking(move || -> io::Result<()> {
                let mut writer = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter(sender));
                serde_json::to_writer(&mut writer, &self)?;
                writer.flush()
            });
            Body::new(ChunkBody(receiver))
        };
        let length = [(header::CONTENT_LENGTH, buffer.byte_count)];
        Ok(([(header::CONTENT_TYPE, "application/json")], length, body).into_response())
    }
}

/// Counts all bytes, and keeps them while they do not exceed `max_bytes`.
struct BoundedBuffer {
    bytes: Vec<u8>,
    byte_count: usize,
    max_bytes: usize,
}

impl Write for BoundedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.byte_count += bytes.len();
        if self.byte_count <= self.max_bytes {
            self.bytes.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct ChunkWriter(mpsc::Sender<Bytes>);

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.0.blocking_send(Bytes::copy_from_slice(chunk)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct ChunkBody(mpsc::Receiver<Bytes>);

impl hyper::body::Body for ChunkBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.0.poll_recv(context).map(|chunk| chunk.map(|chunk| Ok(Frame::data(chunk))))
    }
}
