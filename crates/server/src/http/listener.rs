//! Accepts HTTP/1.1 connections, with or without TLS, and closes them gracefully.

use std::{sync::Arc, time::Duration};

use axum::Router;
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::{Notify, watch},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use vatline_model::{MemoryBudget, MemoryPressure};

use super::write_timeout::WriteTimeout;
use crate::process::get_connection_quota;

const MAX_CONNECTION_COUNT: usize = 20_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may wait for the head of its next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// It also limits the read buffer of a connection.
const MAX_HEAD_BYTES: usize = 32 << 10;
/// What a connection can hold before its request counts toward the budget for bodies, including a TLS handshake.
const MAX_CONNECTION_BYTES: usize = 96 << 10;
/// How long a connection that is to close may still take for its handshake, and for the head of its first request.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// An extension of each request. A response that has no end of its own must end with it.
#[derive(Clone)]
pub struct CloseSignal(watch::Receiver<bool>);

impl CloseSignal {
    pub async fn wait_for_close(self) {
        wait_for_stop(self.0).await;
    }
}

pub fn get_max_connection_count() -> usize {
    MAX_CONNECTION_COUNT.min(get_connection_quota())
}

/// Serves until `is_stopping` becomes true, and returns when the running requests have been answered.
pub async fn serve_http(
    listener: TcpListener,
    get_tls_config: impl Fn() -> Option<Arc<rustls::ServerConfig>>,
    router: Router,
    memory: MemoryBudget,
    is_stopping: watch::Receiver<bool>,
) {
    let max_connection_count = get_max_connection_count();
    let mut connections = JoinSet::new();
    let mut memory_checks = interval(MEMORY_CHECK_INTERVAL);
    memory_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // Replacing or dropping it ends the existing connections, each after its running request.
    let mut close_signal = watch::Sender::new(false);
    loop {
        let may_exceed_share = connections.len() * MAX_CONNECTION_BYTES > memory.get_limit_bytes() / 8;
        tokio::select! {
            () = wait_for_stop(is_stopping.clone()) => break,
            Some(_) = connections.join_next() => {}
            _ = memory_checks.tick(), if may_exceed_share => {
                if memory.get_pressure() >= MemoryPressure::High {
                    close_signal = watch::Sender::new(false);
                }
            }
            accepted = listener.accept(), if connections.len() < max_connection_count => match accepted {
                Ok((socket, _)) => {
                    connections.spawn(serve_socket(socket, get_tls_config(), router.clone(), memory.clone(), close_signal.subscribe()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
    drop((listener, close_signal));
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
    let handshake = tokio::select! {
        handshake = timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(tls).accept(socket)) => handshake,
        () = async {
            wait_for_stop(is_stopping.clone()).await;
            sleep(FIRST_REQUEST_TIMEOUT).await;
        } => return,
    };
    match handshake {
        Ok(Ok(stream)) => serve_stream(WriteTimeout::new(stream, memory), router, is_stopping).await,
        Ok(Err(error)) => tracing::debug!(%error, "an HTTPS handshake failed"),
        Err(_) => tracing::debug!(timeout = ?HANDSHAKE_TIMEOUT, "an HTTPS handshake timed out"),
    }
}

async fn serve_stream(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, is_stopping: watch::Receiver<bool>) {
    let (first_request, service) = (Notify::new(), TowerToHyperService::new(router));
    let close_signal = CloseSignal(is_stopping.clone());
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(close_signal.clone());
        first_request.notify_one();
        service.call(request)
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .half_close(true)
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    tokio::pin!(connection);
    let result = tokio::select! {
        result = &mut connection => result,
        () = wait_for_stop(is_stopping) => tokio::select! {
            biased;
            result = &mut connection => result,
            () = first_request.notified() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
            // A graceful shutdown would wait for the rest of a first head.
            () = sleep(FIRST_REQUEST_TIMEOUT) => Ok(()),
        },
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn memory_pressure_closes_connections_with_unfinished_heads() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sockets = ["", "GET / HTTP/1.1\r\n\r\n"].map(|first_request| {
            let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            socket.write_all(format!("{first_request}GET / HTTP/1.1\r\nCookie: x").as_bytes()).unwrap();
            socket
        });
        let (memory, is_stopping) = (MemoryBudget::new(1000, || 500), watch::Sender::new(false));
        tokio::spawn(serve_http(listener, || None, Router::new(), memory, is_stopping.subscribe()));
        assert_eq!(sockets.map(|mut socket| socket.read_to_end(&mut Vec::new()).unwrap() > 0), [false, true]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn half_closed_connection_gets_its_response() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        let router = Router::new().route("/", axum::routing::get(|| sleep(Duration::from_millis(50))));
        let (memory, is_stopping) = (MemoryBudget::new(1 << 30, || 0), watch::Sender::new(false));
        tokio::spawn(serve_http(listener, || None, router, memory, is_stopping.subscribe()));
        let response = std::io::read_to_string(socket).unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response:?}");
    }
}
