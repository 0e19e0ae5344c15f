//! The binary format of application values, its JSON form, and tokens. No I/O.
//!
//! - [`Reader`] and [`Writer`] stream the format without copying, for the engine.
//! - [`Value`] is an owned tree, for clients and tools. It converts to and from tagged JSON.
//! - [`ClusterKey`] converts between the tokens outside the cluster and the references inside it.
//!
//! ```
//! use vatline_value::Value;
//!
//! let value = Value::from_object([("title", Value::from("Amen")), ("price", 500.into())]);
//! let decoded = Value::decode(&value.encode()?)?;
//! assert_eq!(decoded["price"].as_i64(), Some(500));
//! # Ok::<(), vatline_value::ValueError>(())
//! ```
//!
//! # Format
//! A value is a sequence of items in prefix order. Each item starts with a tag byte; see `tag.rs`. The format is
//! versioned with the protocol and the log that carry it, and new tags are only ever added.
//!
//! # Invariants
//! - The format is canonical: each item has one encoding, and [`Reader`] refuses every other. The order of the entries
//!   of an object, a `Map` or a `Set` is part of the value, as it is in JavaScript.
//! - Outside the cluster a value holds tokens and no references. Inside, it holds references and no tokens.
//! - No error message contains a token or any other part of a value.

mod annotation;
mod comparison;
mod error;
mod failure;
mod json;
mod json_chunks;
mod json_encoder;
mod json_stream;
mod key_ring;
mod literals;
mod reader;
mod tag;
mod text;
mod token;
mod transaction_id;
mod value;
mod writer;

pub use annotation::{prepend_annotation, split_annotation};
pub use comparison::build_comparison_key;
pub use error::ValueError;
pub use failure::{decode_error_data, describe_dead_letter, describe_failure};
pub use json_chunks::JsonChunks;
pub use json_encoder::encode_json;
pub use json_stream::JsonStream;
pub use key_ring::KeyRing;
pub use literals::check_number_literals;
pub use num_bigint::{BigInt, Sign};
pub use reader::{Item, Reader, Scalar, validate_value, visit_references};
pub use text::{Text, decode_wtf8_lossy};
pub use token::{ClusterKey, TOKEN_PREFIX, TokenVerifier, find_token, format_token, parse_token, redact_tokens};
pub use transaction_id::{
    MAX_KEY_BYTES, SEALED_ID_PREFIX, format_recorded_id, format_transaction_id, parse_recorded_id,
    parse_transaction_id, validate_transaction_id,
};
pub use value::Value;
pub use writer::Writer;

/// The maximum number of containers that enclose an item.
pub const MAX_DEPTH: usize = 100;
/// The maximum encoded size of a value that holds references. Its form with tokens is less than twice as large.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
/// The maximum size of the magnitude of a `bigint`: 32,768 bits.
pub const MAX_BIGINT_BYTES: usize = 4096;
/// `Number.MAX_SAFE_INTEGER`.
pub const MAX_SAFE_INTEGER: i64 = (1 << 53) - 1;
/// The maximum distance of a valid `Date` from the Unix epoch.
pub const MAX_DATE_MS: i64 = 8_640_000_000_000_000;
