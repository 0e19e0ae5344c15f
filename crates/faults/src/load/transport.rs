//! One request and its answer, over HTTP or the Rust client.

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use anyhow::Context;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use vatline_client::{Client, Error, Outcome, Token, TransactionId, Value, format_token, parse_token};

use crate::history::{Answer, Failure, Observation, Request};

/// How much longer than its own `timeout_ms` a node may take to answer over HTTP.
const HTTP_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Invocation {
    pub target: Token,
    pub method: &'static str,
    pub arguments: Vec<Value>,
}

pub struct Reply {
    pub answer: Answer,
    pub license: Option<Token>,
    /// The id in an HTTP response.
    pub id: Option<String>,
}

impl From<Answer> for Reply {
    fn from(answer: Answer) -> Self {
        Self { answer, license: None, id: None }
    }
}

impl From<Error> for Reply {
    fn from(error: Error) -> Self {
        Self::from(match error {
            Error::Aborted(failure) => Answer::Aborted(Some(failure.into())),
            Error::Refused(failure) | Error::Unresolved(failure) => Answer::Refused(failure.into()),
            Error::Timeout { .. } => Answer::Unknown,
            Error::InvalidResponse { cause } => Answer::Invalid(cause),
        })
    }
}

impl Reply {
    pub fn from_native_result(result: Result<Option<Value>, Error>) -> Self {
        result.map_or_else(Self::from, |value| Self::from_result(&value.map_or(Json::Null, |value| value.to_json())))
    }

    fn from_result(result: &Json) -> Self {
        match Vec::<Observation>::deserialize(&result["observations"]) {
            Ok(observations) => Self {
                answer: Answer::Committed(Some(observations)),
                license: result["license"]["$ref"].as_str().and_then(|token| parse_token(token).ok()),
                id: None,
            },
            Err(error) => Answer::Invalid(format!("the result is missing or malformed: {error}")).into(),
        }
    }

    fn from_http_response(request: Request, status: u16, body: &Json) -> Self {
        let failure = Failure::deserialize(&body["error"]).ok();
        let reply = match (request, status, body["outcome"].as_str(), failure) {
            (Request::Outcome, 200, Some("committed"), None) => Answer::Committed(None).into(),
            (Request::Outcome, 200, Some("aborted"), None) => Answer::Aborted(None).into(),
            (Request::Call, 200, Some("committed"), None) | (Request::Query, 200, None, None) => {
                Self::from_result(&body["result"])
            }
            (Request::Call | Request::Query, 409, _, failure @ Some(_)) => Answer::Aborted(failure).into(),
            (_, 400 | 403 | 413 | 429 | 503, None, Some(failure)) => Answer::Refused(failure).into(),
            // This request of a keyed call has started nothing.
            (Request::Call | Request::KeyReuse, 504, None, Some(failure))
                if failure.code != vatline_client::ErrorCode::Timeout =>
            {
                Answer::Refused(failure).into()
            }
            (_, 504, None, Some(failure)) if failure.code == vatline_client::ErrorCode::Timeout => {
                Answer::Unknown.into()
            }
            _ => Answer::Invalid(format!("status={status} with error={}", body["error"])).into(),
        };
        Self { id: body["id"].as_str().map(String::from), ..reply }
    }
}

pub async fn request_outcome(client: &Client, target: Token, id: &TransactionId) -> Reply {
    client.get_outcome(target, id).await.map_or_else(Reply::from, |outcome| match outcome {
        Outcome::Committed => Answer::Committed(None).into(),
        Outcome::Aborted => Answer::Aborted(None).into(),
    })
}

pub struct HttpClient {
    client: reqwest::Client,
    /// By node.
    base_urls: BTreeMap<u32, String>,
}

impl HttpClient {
    pub fn new(cluster_directory: &Path) -> anyhow::Result<Self> {
        let read_file = |name| {
            fs::read(cluster_directory.join(name))
                .with_context(|| format!("cannot read {name} in {}", cluster_directory.display()))
        };
        let manifest: Json = serde_json::from_slice(&read_file("cluster.json")?)?;
        let nodes = manifest["nodes"].as_array().context("cluster.json has no nodes")?;
        let format_url = |address: &str| {
            let is_loopback = address.parse().is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback());
            format!("{}://{address}", if is_loopback { "http" } else { "https" })
        };
        let read_node = |node: &Json| Some((node["id"].as_u64()? as u32, format_url(node["http_address"].as_str()?)));
        let base_urls = nodes.iter().filter_map(read_node).collect();
        let authority = reqwest::Certificate::from_pem(&read_file("ca.pem")?)?;
        // An error means that the process has a provider already.
        #[allow(deprecated, reason = "nodes use the ring provider too")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        Ok(Self { client: reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build()?, base_urls })
    }

    pub(super) fn list_nodes(&self) -> impl Iterator<Item = u32> {
        self.base_urls.keys().copied()
    }

    pub(super) async fn read_metrics(&self, node: u32, timeout: Duration) -> reqwest::Result<String> {
        let request = self.client.get(format!("{}/metrics", self.base_urls[&node])).timeout(timeout);
        request.send().await?.error_for_status()?.text().await
    }

    /// Returns the node at the index `node_choice`, modulo the node count.
    pub(super) fn select_node(&self, node_choice: u32) -> u32 {
        self.list_nodes().nth(node_choice as usize % self.base_urls.len()).expect("the index is below the count")
    }

    /// `node_choice` is that of [`Self::select_node`].
    pub(super) async fn send_request(
        &self,
        node_choice: u32,
        request: Request,
        invocation: &Invocation,
        id: Option<&str>,
        timeout: Duration,
    ) -> Reply {
        let mut body = json!({"ref": format_token(&invocation.target), "timeout_ms": timeout.as_millis() as u64});
        if request != Request::Outcome {
            body["method"] = invocation.method.into();
            body["args"] = invocation.arguments.iter().map(Value::to_json).collect();
        }
        if let Some(id) = id {
            body["id"] = id.into();
        }
        let path = match request {
            Request::Call | Request::KeyReuse => "call",
            Request::Query => "query",
            Request::Outcome => "outcome",
        };
        let url = format!("{}/v1/{path}", self.base_urls[&self.select_node(node_choice)]);
        let exchange = async {
            let response = self.client.post(url).json(&body).timeout(timeout + HTTP_TIMEOUT_MARGIN).send().await?;
            reqwest::Result::Ok((response.status().as_u16(), response.bytes().await?))
        };
        match exchange.await {
            Ok((status, body)) => {
                Reply::from_http_response(request, status, &serde_json::from_slice(&body).unwrap_or_default())
            }
            Err(_) => Answer::Unknown.into(),
        }
    }
}
