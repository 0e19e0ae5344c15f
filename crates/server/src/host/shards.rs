//! How the host reaches its shards.

use std::time::{Duration, Instant};

use vatline_model::NodeId;
use vatline_node::FrameError;

use crate::{
    pacing::Pacer,
    shard::{ClientRequest, Notice, Outlet, Shard},
};

/// The methods that have no description are those of [`Shard`].
pub trait Shards {
    fn get_count(&self) -> u8;
    fn deliver_frame(&mut self, now: Instant, sender: NodeId, shard_index: u8, frame: &[u8]) -> Result<(), FrameError>;
    fn deliver_request(&mut self, now: Instant, request: ClientRequest);
    /// A shard takes a notice before any later request.
    fn send_notice(&mut self, shard_index: u8, notice: Notice);
    fn handle_inputs(&mut self, host: &mut impl Outlet) -> anyhow::Result<()>;
    fn run_iteration(&mut self, pacer: &mut Pacer, host: &mut impl Outlet) -> anyhow::Result<()>;
    fn prepare_to_wait(&mut self) -> Duration;
    fn close(self);

    fn broadcast_notice(&mut self, create_notice: impl Fn() -> Notice) {
        (0..self.get_count()).for_each(|shard_index| self.send_notice(shard_index, create_notice()));
    }
}

/// The only shard of a host runs on the host's thread, so that no message waits for another.
impl Shards for Shard {
    fn get_count(&self) -> u8 {
        1
    }

    #[inline]
    fn deliver_frame(
        &mut self,
        now: Instant,
        sender: NodeId,
        _shard_index: u8,
        frame: &[u8],
    ) -> Result<(), FrameError> {
        self.handle_frame(now, sender, frame)
    }

    #[inline]
    fn deliver_request(&mut self, now: Instant, request: ClientRequest) {
        self.handle_request(now, request);
    }

    fn send_notice(&mut self, _shard_index: u8, notice: Notice) {
        self.handle_notice(notice);
    }

    fn handle_inputs(&mut self, host: &mut impl Outlet) -> anyhow::Result<()> {
        Self::handle_inputs(self, host)
    }

    fn run_iteration(&mut self, pacer: &mut Pacer, host: &mut impl Outlet) -> anyhow::Result<()> {
        Self::run_iteration(self, pacer, host)
    }

    fn prepare_to_wait(&mut self) -> Duration {
        Self::prepare_to_wait(self)
    }

    fn close(self) {
        Self::close(self);
    }
}
