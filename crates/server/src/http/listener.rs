//! Accepts HTTP/1.1 connections, with or without TLS, and closes them gracefully.

use std::{sync::Arc, time::Duration};

use axum::Router;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use vatline_model::MemoryBudget;

use super::write_timeout::WriteTimeout;
use crate::process::get_connection_quota;

const MAX_CONNECTION_COUNT: usize = 10_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may wait for the head of its next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves until `is_stopping` becomes true, and returns when the running requests have been answered.
pub async fn serve_http(
    listener: TcpListener,
    get_tls_config: impl Fn() -> Option<Arc<rustls::ServerConfig>>,
    router: Router,
    memory: MemoryBudget,
    is_stopping: watch::Receiver<bool>,
) {
    let max_connection_count = MAX_CONNECTION_COUNT.min(get_connection_quota());
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            () = wait_for_stop(is_stopping.clone()) => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < max_connection_count => match accepted {
                Ok((socket, _)) => {
                    connections.spawn(serve_socket(socket, get_tls_config(), router.clone(), memory.clone(), is_stopping.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
    drop(listener);
    connections.join_all().await;
}

async fn wait_for_stop(mut is_stopping: watch::Receiver<bool>) {
    // An error means that the server was dropped, which is also a stop.
    let _ = is_stopping.wait_for(|is_stopping| *is_stopping).await;
}

async fn serve_socket(
    socket: TcpStream,
    tls: Option<Arc<rustls::ServerConfig>>,
    router: Router,
    memory: MemoryBudget,
    is_stopping: watch::Receiver<bool>,
) {
    if socket.set_nodelay(true).is_err() {
        return;
    }
    let Some(tls) = tls else { return serve_stream(WriteTimeout::new(socket, memory), router, is_stopping).await };
    match timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(tls).accept(socket)).await {
        Ok(Ok(stream)) => serve_stream(WriteTimeout::new(stream, memory), router, is_stopping).await,
        Ok(Err(error)) => tracing::debug!(%error, "an HTTPS handshake failed"),
        Err(_) => tracing::debug!(timeout = ?HANDSHAKE_TIMEOUT, "an HTTPS handshake timed out"),
    }
}

async fn serve_stream(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, is_stopping: watch::Receiver<bool>) {
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    tokio::pin!(connection);
    let result = tokio::select! {
        result = &mut connection => result,
        () = wait_for_stop(is_stopping) => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}
