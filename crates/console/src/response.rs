//! The bodies of responses. This is where tokens are removed.

use std::collections::HashMap;

use axum::{
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use serde_json::{Value as Json, json};
use vatline_client::Error;
use vatline_model::{ClassId, ErrorCode, Failure, Reference};
use vatline_value::{parse_token, redact_tokens};

pub type ApiResult = Result<Document, ApiError>;

/// JSON text without any token, even one that an application has stored in a string.
#[derive(Clone)]
pub struct Document(String);

impl Document {
    pub fn new(document: &impl Serialize) -> Self {
        Self(redact_tokens(&serde_json::to_string(document).expect("a document has only string keys")))
    }
}

impl IntoResponse for Document {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, "application/json")], self.0).into_response()
    }
}

#[derive(Clone, Debug)]
pub struct ApiError(pub Failure);

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self(match error {
            Error::Aborted(failure) | Error::Refused(failure) => failure,
            error => Failure::new(error.code(), error.to_string()),
        })
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Failure { code, message, .. } = self.0;
        let status = match code {
            ErrorCode::PermissionDenied => StatusCode::UNAUTHORIZED,
            ErrorCode::ObjectDestroyed => StatusCode::NOT_FOUND,
            ErrorCode::Overloaded | ErrorCode::TimelineUnavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::Timeout => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::BAD_REQUEST,
        };
        let challenge = (status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Document::new(&json!({"error": {"code": code, "message": message}}))).into_response()
    }
}

/// Converts the refusal of a malformed URL, which is plain text that quotes it, into an [`ApiError`].
pub async fn convert_rejection(response: Response) -> Response {
    let is_text =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value.as_bytes().starts_with(b"text/"));
    if !is_text || response.status() != StatusCode::BAD_REQUEST {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    ApiError(Failure::new(ErrorCode::InvalidRequest, String::from_utf8_lossy(&text))).into_response()
}

/// Names an object without granting any right to it.
pub fn describe_reference(reference: &Reference, class_names: &HashMap<ClassId, String>) -> Json {
    json!({
        "timeline": reference.timeline,
        "object": reference.object.to_string(),
        "class": class_names.get(&reference.class),
        "is_facet": reference.facet.is_some(),
    })
}

/// Replaces the token of each `$ref` in a value's tagged JSON with [`describe_reference`].
pub fn describe_tokens(value: &mut Json, class_names: &HashMap<ClassId, String>) {
    match value {
        Json::Array(elements) => elements.iter_mut().for_each(|element| describe_tokens(element, class_names)),
        Json::Object(fields) => match fields.get("$ref").and_then(Json::as_str).map(parse_token) {
            Some(Ok(token)) if fields.len() == 1 => fields["$ref"] = describe_reference(&token.reference, class_names),
            _ => fields.values_mut().for_each(|field| describe_tokens(field, class_names)),
        },
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ObjectId, TimelineId};
    use vatline_value::{ClusterKey, format_token};

    use super::*;

    /// The shortest possible token.
    fn create_token() -> String {
        let reference =
            Reference { timeline: TimelineId(0), object: ObjectId([0; 12]), class: ClassId(0), facet: None };
        format_token(&ClusterKey::new([1; 32]).issue_token(reference))
    }

    #[test]
    fn references_become_descriptions() {
        let mut value = json!({"owners": {"$map": [["first", {"$ref": create_token()}]]}});
        describe_tokens(&mut value, &HashMap::from([(ClassId(0), "Account".into())]));
        let expected = json!({"timeline": 0, "object": "0".repeat(24), "class": "Account", "is_facet": false});
        assert_eq!(value["owners"]["$map"][0][1], json!({"$ref": expected}));
    }

    #[test]
    fn tokens_in_strings_and_keys_are_hidden() {
        let token = create_token();
        let document = Document::new(&json!({&token: [format!("vt1_{token}, é{token}\n"), "vt1_name"]}));
        assert_eq!(document.0, r#"{"vt1_(hidden)":["vt1_(hidden), évt1_(hidden)\n","vt1_name"]}"#);
    }
}
