//! Measures how many messages a node exchanges, and with how many peers. Relays change neither figure.

use std::time::Duration;

use vatline_model::NodeId;

/// A contact is a peer with which any message is exchanged in one such window.
const CONTACT_WINDOW_MS: u64 = 10;
const WINDOWS_PER_PERIOD: u64 = 2;
const PERIODS_PER_SECOND: u32 = (1000 / (CONTACT_WINDOW_MS * WINDOWS_PER_PERIOD)) as u32;
/// The number of periods over which the message rate is averaged.
const PERIOD_COUNT: usize = 12;
/// A hub ends after this many quiet periods. One in which the node did not run is not quiet, because it may be saturated.
const MAX_QUIET_PERIOD_COUNT: u32 = 12;
/// The contacts of this many busy periods make a hub at once, as when a saturated node reads them together.
const BURST_PERIOD_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    contacts: u32,
    messages: u32,
    own_requests: u32,
}

#[derive(Debug, Default)]
pub(super) struct Traffic {
    /// By host, because its shards share packets: the window of the last contact.
    contact_windows: Vec<u64>,
    period: u64,
    current: Counts,
    /// The complete periods, latest first.
    recent: [Counts; PERIOD_COUNT],
    quiet_period_count: u32,
}

impl Traffic {
    /// Returns true for the first message of `peer` in the current window.
    pub fn record_message(&mut self, now: Duration, peer: NodeId, is_own_request: bool) -> bool {
        let (window, index) = (self.advance_window(now), peer.host().0 as u16 as usize);
        if index >= self.contact_windows.len() {
            self.contact_windows.resize(index + 1, 0);
        }
        let is_new_contact = std::mem::replace(&mut self.contact_windows[index], window) != window;
        self.current.contacts += u32::from(is_new_contact);
        self.current.messages += 1;
        self.current.own_requests += u32::from(is_own_request);
        is_new_contact
    }

    /// A node that `is_hub` stays busy down to half of the traffic that has made it one.
    pub fn is_busy(&mut self, now: Duration, min_peer_count: u32, is_hub: bool) -> bool {
        self.advance_window(now);
        let min_contacts = min_peer_count * WINDOWS_PER_PERIOD as u32;
        if 2 * self.current.contacts.max(self.recent[0].contacts) >= min_contacts {
            self.quiet_period_count = 0;
        }
        if is_hub {
            self.quiet_period_count < MAX_QUIET_PERIOD_COUNT
        } else {
            self.recent[0].contacts.min(self.current.contacts) >= min_contacts
                || self.current.contacts >= min_contacts.saturating_mul(BURST_PERIOD_COUNT)
        }
    }

    /// Returns true if the current traffic is mostly caused by other nodes.
    pub fn is_serving(&self) -> bool {
        4 * self.current.own_requests < self.current.messages
    }

    /// Returns the recent number of messages per second.
    pub fn get_message_rate(&mut self, now: Duration) -> u32 {
        self.advance_window(now);
        let counts = self.recent.iter().map(|counts| counts.messages);
        let (mean, latest) = (
            counts.sum::<u32>().max(self.current.messages) / PERIOD_COUNT as u32,
            self.recent[0].messages.min(self.current.messages),
        );
        mean.max(latest) * PERIODS_PER_SECOND
    }

    /// Like [`Self::get_message_rate`], but the backlog that a saturated node reads at once does not raise it.
    pub fn get_mean_message_rate(&self) -> u32 {
        self.recent.iter().map(|counts| counts.messages).sum::<u32>() / PERIOD_COUNT as u32 * PERIODS_PER_SECOND
    }

    fn advance_window(&mut self, now: Duration) -> u64 {
        let window = now.as_millis() as u64 / CONTACT_WINDOW_MS;
        let period = window / WINDOWS_PER_PERIOD;
        for _ in (self.period..period).take(PERIOD_COUNT + 1) {
            self.recent.rotate_right(1);
            self.recent[0] = std::mem::take(&mut self.current);
        }
        self.quiet_period_count = self.quiet_period_count.saturating_add(u32::from(period > self.period));
        self.period = period;
        window
    }
}
