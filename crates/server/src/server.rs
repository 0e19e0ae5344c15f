//! Starts and stops the threads of one node.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::anyhow;
use socket2::{Domain, Socket, Type};
use tokio::{runtime::Runtime, sync::watch};
use vatline_model::{Engine, Lane, MemoryBudget};
use vatline_script::{ConsoleSink, Limits, REQUIRED_THREAD_STACK_BYTES, ScriptEngine};

use crate::{
    config::{Config, NetworkConfig},
    console_log::ConsoleLog,
    host::{HostInput, HostPlan},
    http::{Gateway, build_router, serve_http, serve_libraries},
    inbox::Inbox,
    process,
    secrets::InstalledSecrets,
    transport::CONNECTION_STATE_BYTES,
};

const LISTEN_BACKLOG: i32 = 4096;
/// A call takes about as much CPU time in the gateway as in the shards, so a node with more shards has a thread for each.
const MIN_HTTP_THREAD_COUNT: usize = 2;

/// Creates an engine on the calling thread. The engine passes its console output to the sink.
pub type EngineFactory = Arc<dyn Fn(Lane, ConsoleSink, &MemoryBudget) -> Box<dyn Engine> + Send + Sync>;

/// What a program that embeds a node can replace.
#[derive(Clone)]
pub struct ServerOptions {
    pub create_engine: EngineFactory,
    /// The settings on top of which the configuration's are applied.
    pub settings: vatline_node::Settings,
    /// The CPU time after which the watchdog fails a background execution. It must exceed the engine's own limit.
    pub stuck_timeout: Duration,
    /// Only the program knows its allocator, so the default has no limit. See [`Config::get_memory_limit_bytes`].
    pub memory: MemoryBudget,
}

impl Default for ServerOptions {
    fn default() -> Self {
        let create_engine = |lane, sink, memory: &MemoryBudget| -> Box<dyn Engine> {
            let mut engine = ScriptEngine::new(lane);
            engine.set_console_sink(sink);
            engine.set_memory_budget(memory);
            engine.allow_slow_loads();
            Box::new(engine)
        };
        Self {
            create_engine: Arc::new(create_engine),
            settings: vatline_node::Settings::default(),
            memory: MemoryBudget::default(),
            stuck_timeout: Limits::for_lane(Lane::Background).get_max_cpu_time() * 3 / 2,
        }
    }
}

/// Controls a running node from any thread.
#[derive(Clone)]
pub struct ServerHandle {
    inbox: Inbox<HostInput>,
    is_stopping: watch::Sender<bool>,
    console: ConsoleLog,
}

impl ServerHandle {
    /// Hands over the node's leaderships, finishes its HTTP requests, and then stops it, within a few seconds.
    pub fn stop_gracefully(&self) {
        self.inbox.send_input(HostInput::BeginShutdown);
        self.is_stopping.send_replace(true);
    }

    /// Stops the node at the end of its current iteration. Like a crash, this loses no acknowledged commit.
    pub fn stop_immediately(&self) {
        self.inbox.send_input(HostInput::Stop);
    }

    pub fn console(&self) -> &ConsoleLog {
        &self.console
    }
}

/// A running node. It installs no signal handler and no log subscriber, so one process can hold several. Dropping it
/// stops the node immediately.
pub struct Server {
    handle: ServerHandle,
    protocol_thread: Option<JoinHandle<anyhow::Result<()>>>,
    http_runtime: Option<Runtime>,
}

/// Lowers the sizes that the server owns to their shares of the memory budget.
fn limit_buffer_sizes(network: &mut NetworkConfig, limit_bytes: usize) {
    network.max_client_buffer_bytes = network.max_client_buffer_bytes.min(limit_bytes / 8);
    network.max_client_connections =
        network.max_client_connections.min((limit_bytes / 8 / CONNECTION_STATE_BYTES) as u64);
}

impl Server {
    /// Recovers the data directory, and returns when the node listens. It may not have joined the cluster yet.
    pub fn start(mut config: Config, options: ServerOptions) -> anyhow::Result<Self> {
        config.validate()?;
        limit_buffer_sizes(&mut config.network, options.memory.get_limit_bytes());
        process::raise_file_descriptor_limit();
        let secrets = InstalledSecrets::load(&config)?;
        let http_secrets = secrets.watch_http_secrets();

        // Both ports are bound now, so that a conflict is reported at once, and listen only after recovery, so that
        // clients and peers are refused instead of kept waiting.
        let node_listen_address = config.listen_address.unwrap_or_else(|| config.address.resolve_listen_address());
        let http_listen_address =
            config.http.listen_address.unwrap_or_else(|| config.http.address.resolve_listen_address());
        let (node_socket, http_socket) = (bind_socket(node_listen_address)?, bind_socket(http_listen_address)?);
        let shard_count = config.detect_shard_count();
        config.shard_count = Some(shard_count);
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let http_thread_count = MIN_HTTP_THREAD_COUNT.max(shard_count.into()).min(core_count);
        let (console, memory) = (ConsoleLog::new(), options.memory.clone());

        // The engine, and so the node, cannot move between threads.
        let (inbox_sender, inbox_receiver) = mpsc::channel();
        let (follow_requests, follow_receiver) = tokio::sync::mpsc::unbounded_channel();
        let plan = HostPlan {
            config: config.clone(),
            options,
            secrets,
            node_socket,
            console: console.clone(),
            follow_requests,
        };
        let protocol_thread = thread::Builder::new()
            .name("protocol".into())
            .stack_size(REQUIRED_THREAD_STACK_BYTES)
            .spawn(move || plan.run_host(|inbox| inbox_sender.send(inbox).expect("`start` waits for the inbox")))?;
        let Ok(inbox) = inbox_receiver.recv() else {
            return Err(join_protocol_thread(protocol_thread).expect_err("the thread ended before it started"));
        };
        let (is_stopping, stop_receiver) = watch::channel(false);
        let handle = ServerHandle { inbox: inbox.clone(), is_stopping, console };
        let mut server = Self { handle, protocol_thread: Some(protocol_thread), http_runtime: None };

        let listener = start_listening(http_socket, http_listen_address)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(http_thread_count)
            .thread_name("http")
            .enable_all()
            .build()?;
        let runtime = server.http_runtime.insert(runtime);
        let listener = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(listener)?
        };
        let scheme = if config.http.is_tls_enabled() { "https" } else { "http" };
        let console_secrets = http_secrets.clone();
        let web_console = vatline_console::build_router(vatline_console::ConsoleConfig {
            node: config.node_id,
            authorize_operator: Box::new(move |credential| console_secrets.borrow().authorize_operator(credential)),
        });
        let gateway = std::sync::Arc::new(Gateway::new(&config, http_secrets.clone(), inbox.clone(), memory.clone()));
        runtime.spawn(serve_libraries(gateway.clone(), follow_receiver));
        let router = build_router(gateway, web_console);
        runtime.spawn(async move {
            serve_http(listener, || http_secrets.borrow().https.clone(), router, memory, stop_receiver).await;
            inbox.send_input(HostInput::HttpStopped);
        });
        let http_url = format!("{scheme}://{}", config.http.address);
        tracing::info!(node_id = %config.node_id, address = %config.address, %http_url, "listening");
        Ok(server)
    }

    pub fn handle(&self) -> &ServerHandle {
        &self.handle
    }

    /// Blocks until the node has stopped and released its data directory. An error is the reason why it failed.
    pub fn wait(mut self) -> anyhow::Result<()> {
        join_protocol_thread(self.protocol_thread.take().expect("only `wait` and `drop` take the thread"))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.handle.stop_immediately();
        if let Some(runtime) = self.http_runtime.take() {
            runtime.shutdown_background();
        }
        if let Some(Err(error)) = self.protocol_thread.take().map(join_protocol_thread) {
            tracing::error!("the node failed: {error:#}");
        }
    }
}

fn join_protocol_thread(thread: JoinHandle<anyhow::Result<()>>) -> anyhow::Result<()> {
    thread.join().map_err(|_| anyhow!("the protocol thread panicked"))?
}

/// Fails with the error that a node would have if it listened on `address`.
pub fn check_listen_address(address: SocketAddr) -> anyhow::Result<()> {
    bind_socket(address).map(drop)
}

fn bind_socket(address: SocketAddr) -> anyhow::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // A restart must not wait for the previous process's connections to leave TIME_WAIT.
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into()).map_err(|error| describe_listen_error(address, error))?;
    Ok(socket)
}

pub(crate) fn start_listening(socket: Socket, address: SocketAddr) -> anyhow::Result<TcpListener> {
    socket.listen(LISTEN_BACKLOG).map_err(|error| describe_listen_error(address, error))?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

fn describe_listen_error(address: SocketAddr, error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::AddrInUse => anyhow!(
            "cannot listen on {address}: port {} is already in use; stop the process that uses it, or choose another port",
            address.port()
        ),
        _ => anyhow!("cannot listen on {address}: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_budget_limits_the_number_of_clients() {
        for (limit_bytes, expected_count) in [(512 << 20, 1638), (4 << 30, 10_000)] {
            let mut network = NetworkConfig::default();
            limit_buffer_sizes(&mut network, limit_bytes);
            assert_eq!(network.max_client_connections, expected_count);
        }
    }
}
