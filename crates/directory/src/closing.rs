//! Closes the cluster before a rollback is accepted, when the directory may have no leader to store that.
//!
//! Each node counts as closed by itself, and asks the directory to close the map, until its own map has that change. The
//! directory does so once for each id, so a node that returns later does not undo `vatline cluster open`.

use bytes::Bytes;
use vatline_model::Key;
use vatline_replication::Replicator;

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Command, ExchangeId},
};

/// The key of the node value that holds [`Closing::pending_id`]. Release 0.4.0 ignores it.
const PENDING_ID_KEY: &[u8] = b"c";

#[derive(Default)]
pub struct Closing {
    pending_id: Option<u64>,
    stored_id: Option<u64>,
    finished_id: Option<u64>,
    call: Option<ExchangeId>,
    /// That of the command in `call`.
    called_id: u64,
}

impl Closing {
    /// `node_values` are those that existed at startup.
    pub fn load(node_values: &[(Key, Bytes)]) -> postcard::Result<Self> {
        let stored = node_values.iter().find(|(key, _)| **key == *PENDING_ID_KEY);
        let stored_id = stored.map(|(_, encoded)| postcard::from_bytes(encoded)).transpose()?;
        Ok(Self { pending_id: stored_id, stored_id, ..Self::default() })
    }

    pub fn is_pending(&self) -> bool {
        self.pending_id.is_some()
    }

    /// See [`vatline_model::admin::directory::DirectoryRequest::CloseCluster`].
    pub fn handle_request(&mut self, id: u64) -> bool {
        let is_finished = self.finished_id == Some(id);
        if !is_finished {
            self.pending_id = Some(id);
        }
        is_finished
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        if exchanges.poll_call(context, &mut self.call).is_some_and(|reply| reply.is_ok()) {
            self.pending_id.take_if(|id| *id == self.called_id);
            self.finished_id = Some(self.called_id);
        }
        if std::mem::replace(&mut self.stored_id, self.pending_id) != self.pending_id {
            let encoded = self.pending_id.map(|id| postcard::to_stdvec(&id).expect("an id is serializable"));
            replicator.put_node_value(Key::from(PENDING_ID_KEY), encoded.map(Into::into));
        }
        if let Some(id) = self.pending_id.filter(|_| self.call.is_none()) {
            self.call = Some(exchanges.start_call(context, Command::CloseCluster(id), CALL_TIMEOUT));
            self.called_id = id;
        }
    }
}
