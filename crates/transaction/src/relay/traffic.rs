//! Measures how many messages a node exchanges, and with how many peers. Relays change neither figure.

use std::time::Duration;

use vatline_model::NodeId;

/// A contact is a peer with which any message is exchanged in one such window.
const CONTACT_WINDOW_MS: u64 = 10;
const WINDOWS_PER_PERIOD: u64 = 2;
/// A hub outlasts a pause of this many periods.
const PERIOD_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    contacts: u32,
    messages: u32,
    /// Those that other nodes have sent.
    requests: u32,
}

#[derive(Debug, Default)]
pub(super) struct Traffic {
    /// By node id, the window of the last contact.
    contact_windows: Vec<u64>,
    period: u64,
    current: Counts,
    /// The complete periods, latest first.
    recent: [Counts; PERIOD_COUNT],
}

impl Traffic {
    /// Returns true for the first message of `peer` in the current window.
    pub fn record_message(&mut self, now: Duration, peer: NodeId, is_request: bool) -> bool {
        let (window, index) = (self.advance_window(now), peer.0 as u16 as usize);
        if index >= self.contact_windows.len() {
            self.contact_windows.resize(index + 1, 0);
        }
        let is_new_contact = std::mem::replace(&mut self.contact_windows[index], window) != window;
        self.current.contacts += u32::from(is_new_contact);
        self.current.messages += 1;
        self.current.requests += u32::from(is_request);
        is_new_contact
    }

    /// A node that `is_hub` stays busy down to half of the traffic that has made it one.
    pub fn is_busy(&mut self, now: Duration, min_peer_count: u32, is_hub: bool) -> bool {
        self.advance_window(now);
        let min_contacts = min_peer_count * WINDOWS_PER_PERIOD as u32;
        if is_hub {
            self.recent.iter().chain([&self.current]).any(|counts| 2 * counts.contacts >= min_contacts)
        } else {
            self.recent[0].contacts.min(self.current.contacts) >= min_contacts
        }
    }

    /// Returns true if the current traffic is mostly requests of other nodes, and the replies to them.
    pub fn is_serving(&self) -> bool {
        3 * self.current.requests > self.current.messages
    }

    /// Returns the recent number of messages per second.
    pub fn get_message_rate(&mut self, now: Duration) -> u32 {
        self.advance_window(now);
        let counts = self.recent.iter().map(|counts| counts.messages);
        let (mean, latest) =
            (counts.sum::<u32>() / PERIOD_COUNT as u32, self.recent[0].messages.min(self.current.messages));
        mean.max(latest) * (1000 / (CONTACT_WINDOW_MS * WINDOWS_PER_PERIOD)) as u32
    }

    fn advance_window(&mut self, now: Duration) -> u64 {
        let window = now.as_millis() as u64 / CONTACT_WINDOW_MS;
        let period = window / WINDOWS_PER_PERIOD;
        for _ in (self.period..period).take(PERIOD_COUNT + 1) {
            self.recent.rotate_right(1);
            self.recent[0] = std::mem::take(&mut self.current);
        }
        self.period = period;
        window
    }
}
