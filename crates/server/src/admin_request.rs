//! Parses the operator requests that the server must look at. The node parses all others.

use vatline_model::{admin::AdminRequest, client::RequestBody};

/// A longer request is parsed only for its prefix, so that the server need not parse a deploy.
const MAX_SHORT_REQUEST_BYTES: usize = 256;

/// Returns `None` also for a long request that starts with none of `long_prefixes`.
pub fn parse_admin_request(body: &RequestBody, long_prefixes: &[&str]) -> Option<AdminRequest> {
    let RequestBody::Admin(json) = body else { return None };
    let is_parsed =
        json.len() <= MAX_SHORT_REQUEST_BYTES || long_prefixes.iter().any(|prefix| json.starts_with(prefix));
    is_parsed.then(|| serde_json::from_str(json).ok())?
}
