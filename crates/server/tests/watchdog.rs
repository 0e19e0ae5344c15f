//! An embedded node whose engine ignores its CPU limit.

use std::{
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use vatline_client::{CallOptions, Client, ClientConfig, Error, Outcome};
use vatline_model::{
    DeployNumber, Engine, ErrorCode, Execution, Failure, Invocation, Lane, NodeId, Turn,
    admin::directory::{Application, Class},
};
use vatline_server::{
    ClusterDirectory, NodePlan, Server, ServerOptions,
    config::{Address, Config, MemberConfig},
    get_process_cpu_seconds,
};

const SOURCE: &str = r#"
import { Persistent } from "vatline";
export default class Root extends Persistent {
  hang() {}
  hangOnce() {}
  finishLate() { return 3; }
  sleep() { return 2; }
  lackThread() { return 1; }
  getAnswer() { return 42; }
}"#;

const STUCK_TIMEOUT: Duration = Duration::from_secs(1);

static IS_THREAD_MISSING: AtomicBool = AtomicBool::new(true);
static IS_TEST_FINISHED: AtomicBool = AtomicBool::new(false);
static HANG_EXECUTION_COUNT: AtomicU32 = AtomicU32::new(0);
static HANG_ONCE_EXECUTION_COUNT: AtomicU32 = AtomicU32::new(0);
static LATE_EXECUTION_COUNT: AtomicU32 = AtomicU32::new(0);
static HAS_BACKGROUND_THREAD_ENDED: AtomicBool = AtomicBool::new(false);

/// Sends every call to the background lane, where `hang` does not return.
struct StuckEngine(Lane, Box<dyn Engine>);

impl Drop for StuckEngine {
    fn drop(&mut self) {
        HAS_BACKGROUND_THREAD_ENDED.fetch_or(self.0 == Lane::Background, Ordering::SeqCst);
    }
}

impl Engine for StuckEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        self.1.install_deploy(deploy, bundle)
    }

    fn get_deploy(&self) -> DeployNumber {
        self.1.get_deploy()
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        if self.0 == Lane::Inline {
            return Execution::OverBudget;
        }
        if invocation.method == "lackThread" && IS_THREAD_MISSING.load(Ordering::Relaxed) {
            return Execution::Failed(Failure::new(ErrorCode::Overloaded, "cannot start a thread"));
        }
        if invocation.method == "finishLate" {
            if LATE_EXECUTION_COUNT.fetch_add(1, Ordering::SeqCst) == 0 {
                while LATE_EXECUTION_COUNT.load(Ordering::SeqCst) == 1 {
                    std::hint::spin_loop();
                }
                return Execution::Failed(Failure::new(ErrorCode::ApplicationError, "the abandoned execution"));
            }
            while !HAS_BACKGROUND_THREAD_ENDED.load(Ordering::SeqCst) {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        if invocation.method == "hangOnce" {
            HANG_ONCE_EXECUTION_COUNT.fetch_add(1, Ordering::SeqCst);
            while HANG_ONCE_EXECUTION_COUNT.load(Ordering::SeqCst) == 1 {
                std::hint::spin_loop();
            }
        }
        if invocation.method == "sleep" {
            // The abandoned thread of `hang` uses this time.
            let end_cpu_seconds = get_process_cpu_seconds() + 2.0 * STUCK_TIMEOUT.as_secs_f64();
            while get_process_cpu_seconds() < end_cpu_seconds {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        HANG_EXECUTION_COUNT.fetch_add(u32::from(invocation.method == "hang"), Ordering::SeqCst);
        while invocation.method == "hang" && !IS_TEST_FINISHED.load(Ordering::Relaxed) {
            std::hint::spin_loop();
        }
        self.1.execute(invocation, turn)
    }
}

fn build_application() -> Application {
    let bundle = vatline_compiler::compile_sources(&[("app.ts", SOURCE)]).unwrap();
    let classes = vec![Class { name: "Root".into(), id: bundle.root_class, version: 1 }];
    Application { bundle: bundle.encode(), classes, root_class: "Root".into() }
}

#[tokio::test]
async fn a_stuck_execution_is_aborted_and_its_thread_replaced() {
    let path = tempfile::tempdir().unwrap();
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [address, http_address] =
        listeners.map(|listener| Address::new("127.0.0.1", listener.local_addr().unwrap().port()).unwrap());
    let node =
        NodePlan { member: MemberConfig { id: NodeId(1), address, failure_domain: String::new() }, http_address };
    let directory = ClusterDirectory::create(path.path(), &[node], None).unwrap();
    let mut config = Config::load(&directory.get_config_path(NodeId(1))).unwrap();
    config.shard_count = Some(1);
    config.execution.background_thread_count = 1;
    let create_engine = ServerOptions::default().create_engine;
    let options = ServerOptions {
        create_engine: Arc::new(move |lane, sink, memory| {
            Box::new(StuckEngine(lane, create_engine(lane, sink, memory)))
        }),
        stuck_timeout: STUCK_TIMEOUT,
        ..ServerOptions::default()
    };
    let server = Server::start(config.clone(), options).unwrap();

    let client = Client::new(ClientConfig::load(path.path()).unwrap()).unwrap().with_timeout(Duration::from_secs(60));
    let root = client.deploy(build_application()).await.unwrap().root;
    // An abandoned thread that finishes while its call executes again does not supply the result of that execution.
    assert_eq!(client.call(root, "finishLate", &[]).await.unwrap().as_i64(), Some(3));

    let mut call = client.prepare_call(root, "hang", &[], CallOptions::default()).unwrap();
    let result = call.send().await;
    assert!(matches!(&result, Err(Error::Aborted(failure)) if failure.code == ErrorCode::LimitExceeded), "{result:?}");
    assert_eq!(client.call(root, "getAnswer", &[]).await.unwrap().as_i64(), Some(42));

    // A job is not charged for the CPU time of other threads.
    assert_eq!(client.call(root, "sleep", &[]).await.unwrap().as_i64(), Some(2));

    // A call whose timeout passes during its first execution also gets its outcome, so a repeat abandons no thread.
    let mut expired_call =
        client.with_timeout(STUCK_TIMEOUT / 2).prepare_call(root, "hang", &[], CallOptions::default()).unwrap();
    let max_execution_count = HANG_EXECUTION_COUNT.load(Ordering::SeqCst) + 2;
    loop {
        let result = expired_call.send().await;
        assert!(HANG_EXECUTION_COUNT.load(Ordering::SeqCst) <= max_execution_count, "{result:?}");
        match result {
            Err(Error::Aborted(failure)) => break assert_eq!(failure.code, ErrorCode::LimitExceeded),
            result => assert_eq!(result.map_err(|error| error.code()), Err(ErrorCode::Timeout)),
        }
    }

    // If the second execution returns instead, it does not commit after the deadline.
    let mut expired_call =
        client.with_timeout(STUCK_TIMEOUT / 2).prepare_call(root, "hangOnce", &[], CallOptions::default()).unwrap();
    while HANG_ONCE_EXECUTION_COUNT.load(Ordering::SeqCst) == 0 {
        assert_eq!(expired_call.send().await.map_err(|error| error.code()), Err(ErrorCode::Timeout));
    }
    while HANG_ONCE_EXECUTION_COUNT.load(Ordering::SeqCst) == 1 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    // The node has one background thread, so this call follows that execution.
    assert_eq!(client.call(root, "getAnswer", &[]).await.unwrap().as_i64(), Some(42));
    assert_eq!(client.get_outcome(root, expired_call.id()).await, Ok(Outcome::Aborted));

    // A job that gets no thread is refused, and its id stays usable.
    let mut refused_call = client.prepare_call(root, "lackThread", &[], CallOptions::default()).unwrap();
    let result = refused_call.send().await;
    assert!(matches!(&result, Err(Error::Refused(failure)) if failure.code == ErrorCode::Overloaded), "{result:?}");
    IS_THREAD_MISSING.store(false, Ordering::Relaxed);
    assert_eq!(refused_call.send().await, Ok(Some(1.into())));

    // The late result of the abandoned thread has no effect, and a stopped server releases its ports and directory.
    IS_TEST_FINISHED.store(true, Ordering::Relaxed);
    assert_eq!(client.call(root, "getAnswer", &[]).await.unwrap().as_i64(), Some(42));
    server.handle().stop_gracefully();
    server.wait().unwrap();
    let _server = Server::start(config, ServerOptions::default()).unwrap();
    assert_eq!(client.get_outcome(root, call.id()).await, Ok(Outcome::Aborted));
}
