//! Responses that carry a method's result. The result stays encoded, since its JSON can be 20 times as large, and a tree
//! of it 100 times. The JSON is produced as the client reads it, and no thread waits for a client.

use std::io;

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use serde::{Serialize, Serializer, ser::SerializeMap};
use tokio::task::spawn_blocking;
use vatline_client::Error;
use vatline_model::ENCODED_UNDEFINED;
use vatline_value::{JsonChunks, JsonStream, Value};

/// A result above this size is converted without holding up the other connections of its thread.
const MAX_INLINE_RESULT_BYTES: usize = 256 << 10;
const CHUNK_BYTES: usize = 64 << 10;

pub(super) type Chunks = BoxStream<'static, io::Result<Bytes>>;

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
        let content_type = [(header::CONTENT_TYPE, "application/json")];
        if self.get_result_bytes() <= MAX_INLINE_RESULT_BYTES {
            return Ok((content_type, serde_json::to_vec(&self).map_err(convert_error)?).into_response());
        }
        let measure_document = move || {
            let mut counter = ByteCounter(0);
            serde_json::to_writer(&mut counter, &self).map(|()| (self, counter.0))
        };
        let (document, byte_count) = run_conversion(true, measure_document).await?.map_err(convert_error)?;
        let body = Body::from_stream(document.stream_json("", "").await?);
        Ok((content_type, [(header::CONTENT_LENGTH, byte_count)], body).into_response())
    }

    /// Returns `prefix`, the document and `suffix`. It holds one chunk at a time, beside the encoded result.
    pub(super) async fn stream_json(mut self, prefix: &str, suffix: &'static str) -> Result<Chunks, Error> {
        let is_large = self.get_result_bytes() > MAX_INLINE_RESULT_BYTES;
        let result = self.result.take_if(|result| result != ENCODED_UNDEFINED);
        if result.is_some() {
            self.result = Some(Value::Null.encode()?);
        }
        let mut head = prefix.to_owned() + &serde_json::to_string(&self).map_err(convert_error)?;
        let Some(result) = result else { return Ok(stream::iter([Ok((head + suffix).into())]).boxed()) };
        // The result is the last entry.
        head.truncate(head.len() - "null}".len());
        let json = run_conversion(is_large, || JsonChunks::new(result)).await?.map_err(convert_error)?;
        let chunks = stream::try_unfold((head.into_bytes(), Some(json)), move |(mut chunk, json)| async move {
            let Some(mut json) = json else { return Ok(None) };
            let write_chunk = move || {
                json.write_chunk(&mut chunk, CHUNK_BYTES);
                if json.is_finished() {
                    chunk.extend("}".bytes().chain(suffix.bytes()));
                }
                Some((chunk.into(), (Vec::new(), (!json.is_finished()).then_some(json))))
            };
            run_conversion(is_large, write_chunk).await.map_err(io::Error::other)
        });
        Ok(chunks.boxed())
    }

    fn get_result_bytes(&self) -> usize {
        self.result.as_ref().map_or(0, Bytes::len)
    }
}

async fn run_conversion<T: Send + 'static>(
    is_large: bool,
    convert: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    if is_large { spawn_blocking(convert).await.map_err(convert_error) } else { Ok(convert()) }
}

fn convert_error(error: impl ToString) -> Error {
    Error::InvalidResponse { cause: error.to_string() }
}

struct ByteCounter(usize);

impl io::Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
