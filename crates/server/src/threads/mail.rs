//! What the threads of a host send to each other.

use std::{
    mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use vatline_model::{
    ConnectionId, MemoryBudget, NodeId,
    client::{RequestBody, Response, ResponseBody},
};

use crate::{
    inbox::Inbox,
    shard::{ClientRequest, Notice, ShardEvent},
};

/// Frames for a shard with this many unread bytes are dropped, like those for a peer that is too far behind.
const MAX_QUEUED_FRAME_BYTES: usize = 32 << 20;
const MAX_QUEUED_REQUEST_BYTES: usize = 32 << 20;
/// The largest request of each size class but the last. Each class has a limit of its own, because one large request can
/// exceed a limit, and must not cause the refusal of small ones.
const SIZE_CLASS_BOUNDS: [usize; 2] = [16 << 10, 1 << 20];
const SIZE_CLASS_COUNT: usize = SIZE_CLASS_BOUNDS.len() + 1;
/// The most that an empty batch reserves for its frames.
const MAX_RESERVED_BYTES: usize = 128 << 10;

/// Frames in one buffer, each with its sender or its recipient.
#[derive(Default)]
pub struct FrameBatch {
    bytes: Vec<u8>,
    lengths: Vec<(NodeId, usize)>,
}

impl FrameBatch {
    pub fn push_frame(&mut self, peer: NodeId, frame: &[u8]) {
        self.bytes.extend_from_slice(frame);
        self.lengths.push((peer, frame.len()));
    }

    /// Leaves an empty batch that holds as much without growing.
    pub fn take_frames(&mut self) -> Self {
        let bytes = Vec::with_capacity(self.bytes.len().next_power_of_two().min(MAX_RESERVED_BYTES));
        mem::replace(self, Self { bytes, lengths: Vec::with_capacity(self.lengths.len()) })
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &[u8])> {
        let mut remaining = &self.bytes[..];
        self.lengths
            .iter()
            .map(move |&(peer, length)| (peer, remaining.split_off(..length).expect("the frame was pushed")))
    }
}

pub struct QueuedRequest {
    pub arrived_at: Instant,
    byte_count: usize,
    pub request: ClientRequest,
}

impl QueuedRequest {
    pub fn new(arrived_at: Instant, request: ClientRequest) -> Self {
        Self { arrived_at, byte_count: size_of::<Self>() + count_encoded_bytes(&request.request.body), request }
    }

    fn get_size_class(&self) -> usize {
        SIZE_CLASS_BOUNDS.partition_point(|&bound| bound < self.byte_count)
    }
}

#[derive(Default)]
pub struct InputBatch {
    pub frames: FrameBatch,
    pub requests: Vec<QueuedRequest>,
    /// By size class.
    request_bytes: [usize; SIZE_CLASS_COUNT],
}

impl InputBatch {
    pub fn push_request(&mut self, request: QueuedRequest) {
        self.request_bytes[request.get_size_class()] += request.byte_count;
        self.requests.push(request);
    }
}

fn count_encoded_bytes(body: &RequestBody) -> usize {
    postcard::serialize_with_flavor(body, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
}

/// Approximates the memory of `response` without encoding it.
pub fn estimate_response_bytes(response: &Response) -> usize {
    /// With the overhead of its allocation.
    const TOPOLOGY_ENTRY_BYTES: usize = 64;
    let content_bytes = match &response.body {
        ResponseBody::Topology(topology) => (topology.nodes.len() + topology.replicas.len()) * TOPOLOGY_ENTRY_BYTES,
        ResponseBody::Admin(document) => document.len(),
        ResponseBody::QueryResult(result) | ResponseBody::Committed { result: Some(result), .. } => result.len(),
        _ => 0,
    };
    size_of::<Response>() + content_bytes
}

/// To a shard.
pub enum Mail {
    /// With the time at which it was sent.
    Batch(InputBatch, Instant),
    Notice(Notice),
    Stop,
}

/// To the host.
pub enum Output {
    Batch {
        sender: NodeId,
        frames: FrameBatch,
        responses: Vec<(ConnectionId, Response)>,
        /// For [`Mailbox::release_responses`].
        response_bytes: usize,
        client_interval: Duration,
        flushed_at: Instant,
    },
    Event(ShardEvent),
    /// Stops the node with this error.
    Failed(anyhow::Error),
}

/// The bounded queue to one shard, from the host and from the other shards.
pub struct Mailbox {
    pub inbox: Inbox<Mail>,
    thread: Arc<OnceLock<Thread>>,
    frame_bytes: AtomicUsize,
    /// By size class.
    request_bytes: [AtomicUsize; SIZE_CLASS_COUNT],
    /// Of the responses that the host has not taken yet.
    response_bytes: AtomicUsize,
    /// The limit of each size class, and of `response_bytes`.
    max_request_bytes: usize,
}

impl Mailbox {
    pub fn new(memory: &MemoryBudget) -> Self {
        let thread = Arc::<OnceLock<Thread>>::default();
        let waiting_thread = thread.clone();
        Self {
            inbox: Inbox::new(move || waiting_thread.wait().unpark()),
            thread,
            frame_bytes: AtomicUsize::new(0),
            request_bytes: Default::default(),
            response_bytes: AtomicUsize::new(0),
            max_request_bytes: MAX_QUEUED_REQUEST_BYTES.min(memory.get_shard_bytes() / 32),
        }
    }

    /// Makes the calling thread the one that mail unparks.
    pub fn register_thread(&self) {
        self.thread.get_or_init(thread::current);
    }

    /// Returns true if `request` may follow those of the unsent `batch`.
    pub fn has_room_after(&self, batch: &InputBatch, request: &QueuedRequest) -> bool {
        let class = request.get_size_class();
        self.request_bytes[class].load(Ordering::Relaxed) + batch.request_bytes[class] < self.max_request_bytes
    }

    /// Leaves `batch` empty.
    pub fn send_batch(&self, batch: &mut InputBatch) {
        if !batch.frames.is_empty() && self.frame_bytes.load(Ordering::Relaxed) >= MAX_QUEUED_FRAME_BYTES {
            batch.frames = FrameBatch::default();
        }
        if !batch.frames.is_empty() || !batch.requests.is_empty() {
            self.frame_bytes.fetch_add(batch.frames.bytes.len(), Ordering::Relaxed);
            for (total_bytes, byte_count) in self.request_bytes.iter().zip(batch.request_bytes) {
                total_bytes.fetch_add(byte_count, Ordering::Relaxed);
            }
            let requests =
                Vec::with_capacity(batch.requests.len().min(MAX_RESERVED_BYTES / size_of::<QueuedRequest>()));
            let batch = InputBatch {
                frames: batch.frames.take_frames(),
                requests: mem::replace(&mut batch.requests, requests),
                request_bytes: mem::take(&mut batch.request_bytes),
            };
            self.inbox.send_input(Mail::Batch(batch, Instant::now()));
        }
    }

    /// Returns true if the shard may handle another request, whose response would follow `unsent_bytes`.
    pub fn has_room_for_response(&self, unsent_bytes: usize) -> bool {
        self.response_bytes.load(Ordering::Relaxed) + unsent_bytes < self.max_request_bytes
    }

    pub fn charge_responses(&self, byte_count: usize) {
        self.response_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    pub fn release_responses(&self, byte_count: usize) {
        self.response_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }

    pub fn release_frames(&self, frames: &FrameBatch) {
        self.frame_bytes.fetch_sub(frames.bytes.len(), Ordering::Relaxed);
    }

    pub fn release_requests<'a>(&self, requests: impl Iterator<Item = &'a QueuedRequest>) {
        let mut byte_counts = [0; SIZE_CLASS_COUNT];
        requests.for_each(|request| byte_counts[request.get_size_class()] += request.byte_count);
        for (total_bytes, byte_count) in self.request_bytes.iter().zip(byte_counts) {
            total_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::client::Request;

    use super::*;
    use crate::shard::Route;

    fn create_request(byte_count: usize) -> QueuedRequest {
        let request = Request { request_id: 1, body: RequestBody::Admin(" ".repeat(byte_count)) };
        let request = ClientRequest { connection: ConnectionId(1), operator: None, route: Route::Shard(0), request };
        QueuedRequest::new(Instant::now(), request)
    }

    #[test]
    fn unread_large_request_leaves_room_for_smaller_ones() {
        let (mailbox, mut batch) = (Mailbox::new(&MemoryBudget::new(256 << 20, || 0)), InputBatch::default());
        let requests = [100, 100 << 10, 10 << 20].map(create_request);
        batch.push_request(create_request(10 << 20));
        for _ in 0..2 {
            assert_eq!(requests.each_ref().map(|request| mailbox.has_room_after(&batch, request)), [true, true, false]);
            mailbox.send_batch(&mut batch);
        }
    }

    #[test]
    fn mailbox_of_a_stalled_shard_is_bounded_until_it_is_read() {
        let (mailbox, mut batch, mut mail) =
            (Mailbox::new(&MemoryBudget::default()), InputBatch::default(), Vec::new());
        let text = " ".repeat(1 << 20);
        let request = create_request(text.len());
        for _ in 0..40 {
            batch.frames.push_frame(NodeId(2), text.as_bytes());
            if mailbox.has_room_after(&batch, &request) {
                batch.push_request(create_request(text.len()));
            }
            mailbox.send_batch(&mut batch);
        }
        mailbox.inbox.take_inputs(&mut mail);
        assert_eq!(mail.len(), 32);
        let Mail::Batch(InputBatch { frames, requests, .. }, _) = mail.swap_remove(0) else {
            panic!("expected a batch")
        };
        assert!(frames.iter().eq([(NodeId(2), text.as_bytes())]) && !mailbox.has_room_after(&batch, &request));
        mailbox.release_frames(&frames);
        mailbox.release_requests(requests.iter());
        assert!(mailbox.has_room_after(&batch, &request));
        mailbox.send_batch(&mut InputBatch { frames, ..batch });
        assert!(!mailbox.inbox.prepare_to_wait());
    }
}
