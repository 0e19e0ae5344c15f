//! Ends the connections of clients that do not read their responses, which would otherwise hold the node's memory.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Interval, MissedTickBehavior, interval},
};
use vatline_model::{MemoryBudget, MemoryPressure};

/// For a client that reads nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// For a whole response, under high memory pressure.
const HIGH_PRESSURE_TIMEOUT: Duration = Duration::from_secs(1);
const EXHAUSTED_TIMEOUT: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A stream whose writes fail when they have been blocked for too long.
pub struct WriteTimeout<S> {
    stream: S,
    memory: MemoryBudget,
    /// Present from the first blocked write to the next complete flush.
    backlog: Option<Backlog>,
}

struct Backlog {
    started_at: Instant,
    advanced_at: Instant,
    checks: Interval,
}

impl<S> WriteTimeout<S> {
    pub fn new(stream: S, memory: MemoryBudget) -> Self {
        Self { stream, memory, backlog: None }
    }

    fn check_timeout<T>(&mut self, context: &mut Context<'_>, result: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if result.is_ready() {
            self.backlog.iter_mut().for_each(|backlog| backlog.advanced_at = Instant::now());
            return result;
        }
        let backlog = self.backlog.get_or_insert_with(|| {
            let mut checks = interval(CHECK_INTERVAL);
            checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            Backlog { started_at: Instant::now(), advanced_at: Instant::now(), checks }
        });
        loop {
            ready!(backlog.checks.poll_tick(context));
            let (start, timeout) = match self.memory.get_pressure() {
                MemoryPressure::Low => (backlog.advanced_at, STALL_TIMEOUT),
                MemoryPressure::High => (backlog.started_at, HIGH_PRESSURE_TIMEOUT),
                MemoryPressure::Exhausted => (backlog.started_at, EXHAUSTED_TIMEOUT),
            };
            if start.elapsed() >= timeout {
                let message = format!("the client did not read the response within timeout={timeout:?}");
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WriteTimeout<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WriteTimeout<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        self.check_timeout(context, result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_flush(context);
        self.backlog.take_if(|_| result.is_ready());
        self.check_timeout(context, result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_shutdown(context);
        self.check_timeout(context, result)
    }
}
