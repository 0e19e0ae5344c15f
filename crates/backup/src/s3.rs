//! The credentials and timeouts of requests to S3.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::{
    BackoffConfig, ClientConfigKey, ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AmazonS3ConfigKey::*, Checksum},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};

/// How long a failing request is repeated. It exceeds `IDLE_TIMEOUT`, so that a request that timed out is repeated too.
const RETRY_TIMEOUT: Duration = Duration::from_secs(40);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long the server may be silent when it owes bytes.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The progress of an upload is not observable, so it gets the time that it takes at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 16 << 10;
/// In the library's order of precedence. The first key selects a source, which needs all of its keys.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = [
    &[AccessKeyId, SecretAccessKey],
    &[WebIdentityTokenFile, RoleArn],
    &[ContainerCredentialsRelativeUri],
    &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
    &[MetadataEndpoint],
];

/// Does no I/O.
pub fn build_store(builder: AmazonS3Builder, idle_timeout: Duration) -> Result<AmazonS3> {
    check_credentials(&builder)?;
    // An error means that the process has a provider already.
    #[allow(deprecated, reason = "the rest of the process uses ring too")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let backoff = BackoffConfig { max_backoff: MAX_RETRY_DELAY, ..Default::default() };
    let builder = builder.with_retry(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: RETRY_TIMEOUT });
    // A bucket with object lock and a default retention refuses an upload without a checksum.
    let builder = builder.with_checksum_algorithm(Checksum::SHA256);
    // The client fails without system certificates, even if it never uses TLS.
    let builder = match uses_only_plain_http(&builder) {
        true => builder.with_config(Client(ClientConfigKey::NoSystemCertificates), "true"),
        false => builder,
    };
    Ok(builder.with_http_connector(Connector { idle_timeout }).build()?)
}

/// Other sources of credentials than an access key can have endpoints of their own.
fn uses_only_plain_http(builder: &AmazonS3Builder) -> bool {
    let endpoint = builder.get_config_value(&S3Endpoint).or_else(|| builder.get_config_value(&Endpoint));
    endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) && builder.get_config_value(&AccessKeyId).is_some()
}

/// The library skips an incomplete source, and ends at the instance metadata service, whose role nobody has chosen.
fn check_credentials(builder: &AmazonS3Builder) -> Result<()> {
    let source = CREDENTIAL_SOURCES.into_iter().find(|keys| builder.get_config_value(&keys[0]).is_some()).context(
        "it needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT to use an \
         instance's role",
    )?;
    for key in source {
        ensure!(
            builder.get_config_value(key).is_some_and(|value| !value.is_empty()),
            "the credentials that {} selects are incomplete: {} is missing or empty",
            source[0].as_ref().to_uppercase(),
            key.as_ref().to_uppercase()
        );
    }
    Ok(())
}

/// Replaces the library's limit of 30 s per request, which a large object on a slow link exceeds at every attempt.
#[derive(Debug)]
struct Connector {
    idle_timeout: Duration,
}

#[derive(Debug)]
struct Service {
    idle_timeout: Duration,
    download_client: HttpClient,
    /// It has no read timeout, which would run while the request is still being sent.
    upload_client: HttpClient,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (connector, options) = (ReqwestConnector::default(), options.clone().with_timeout_disabled());
        Ok(HttpClient::new(Service {
            idle_timeout: self.idle_timeout,
            upload_client: connector.connect(&options)?,
            download_client: connector.connect(&options.with_read_timeout(self.idle_timeout))?,
        }))
    }
}

/// Makes a failure of the body one of the request, which the library repeats.
async fn buffer_response(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let bytes = body.bytes().await.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?;
    Ok(HttpResponse::from_parts(head, bytes.into()))
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let byte_count = request.body().content_length() as u64;
        if byte_count == 0 {
            // The library resumes the body of an object, but not that of a listing.
            let is_listing =
                request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
            let response = self.download_client.execute(request).await?;
            return if is_listing { buffer_response(response).await } else { Ok(response) };
        }
        let upload = async { buffer_response(self.upload_client.execute(request).await?).await };
        let timeout = self.idle_timeout + Duration::from_secs(byte_count / MIN_UPLOAD_BYTES_PER_SECOND);
        tokio::time::timeout(timeout, upload).await.map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Read, Write},
        net::TcpListener,
        thread,
    };

    use object_store::ObjectStoreExt;

    use super::*;

    #[test]
    fn incomplete_credentials_name_the_missing_variable() {
        for (keys, expected) in [
            (&[][..], "needs credentials"),
            (&[RoleArn], "needs credentials"),
            (&[AccessKeyId], "AWS_SECRET_ACCESS_KEY is missing"),
            (&[WebIdentityTokenFile, MetadataEndpoint], "AWS_ROLE_ARN is missing"),
            (&[ContainerCredentialsFullUri], "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE is missing"),
        ] {
            let message = check_keys(keys, "value").unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
        for keys in CREDENTIAL_SOURCES {
            assert!(check_keys(keys, "value").is_ok() && check_keys(keys, "").is_err(), "{keys:?}");
        }
    }

    fn check_keys(keys: &[AmazonS3ConfigKey], value: &str) -> Result<()> {
        check_credentials(&keys.iter().fold(AmazonS3Builder::new(), |builder, key| builder.with_config(*key, value)))
    }

    #[tokio::test]
    async fn upload_that_outlasts_the_timeouts_succeeds_at_its_first_attempt() {
        let (timeout, step_count, step_bytes) = (Duration::from_millis(50), 4, 1 << 20);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = create_mock_builder(&listener, ClientOptions::new().with_timeout(timeout));
        let server = thread::spawn(move || {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            stream.by_ref().lines().map(Result::unwrap).find(String::is_empty);
            for _ in 0..step_count {
                thread::sleep(timeout);
                stream.read_exact(&mut vec![0; step_bytes]).unwrap();
            }
            stream.get_mut().write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n").unwrap();
        });
        let store = build_store(builder, timeout).unwrap();
        store.put(&"object".into(), vec![7; step_count * step_bytes].into()).await.unwrap();
        server.join().unwrap();
    }

    fn create_mock_builder(listener: &TcpListener, options: ClientOptions) -> AmazonS3Builder {
        AmazonS3Builder::new()
            .with_client_options(options.with_allow_http(true))
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_bucket_name("bucket")
            .with_access_key_id("mock")
            .with_secret_access_key("mock")
    }

    /// Uploads to a mock that first answers 503 `failure_count` times. Returns the head of the last request.
    async fn upload_to_mock(failure_count: usize) -> Vec<String> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = build_store(create_mock_builder(&listener, ClientOptions::new()), IDLE_TIMEOUT).unwrap();
        let answer_request = move |status: u16| {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            let head: Vec<_> =
                stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
            stream.read_exact(&mut [0]).unwrap();
            let response = format!("HTTP/1.1 {status} \r\nETag: 1\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
            stream.get_mut().write_all(response.as_bytes()).unwrap();
            head
        };
        let server = thread::spawn(move || {
            for _ in 0..failure_count {
                answer_request(503);
            }
            answer_request(200)
        });
        store.put(&"object".into(), vec![7].into()).await.unwrap();
        server.join().unwrap()
    }

    #[tokio::test]
    async fn truncated_list_response_is_repeated() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = build_store(create_mock_builder(&listener, ClientOptions::new()), IDLE_TIMEOUT).unwrap();
        let body = "<ListBucketResult><CommonPrefixes><Prefix>log/</Prefix></CommonPrefixes></ListBucketResult>";
        let server = thread::spawn(move || {
            for byte_count in [body.len() / 2, body.len()] {
                let mut stream = BufReader::new(listener.accept().unwrap().0);
                stream.by_ref().lines().map(Result::unwrap).find(String::is_empty);
                let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
                stream.get_mut().write_all((head + &body[..byte_count]).as_bytes()).unwrap();
            }
        });
        let listing = object_store::ObjectStore::list_with_delimiter(&store, None).await.unwrap();
        assert_eq!(listing.common_prefixes, ["log".into()]);
        server.join().unwrap();
    }

    #[tokio::test]
    async fn upload_has_a_checksum_header() {
        let head = upload_to_mock(0).await;
        assert!(head.iter().any(|line| line.starts_with("x-amz-checksum-sha256:")), "{head:?}");
    }

    #[tokio::test]
    async fn upload_is_repeated_beyond_the_default_retry_count() {
        let head = upload_to_mock(RetryConfig::default().max_retries + 1).await;
        assert_eq!(head[0], "PUT /bucket/object HTTP/1.1");
    }
}
