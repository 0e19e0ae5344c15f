//! The states and steps of the model.

const MAX_TERM: usize = 4;
const MAX_ENTRY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub max_term: u8,
    pub max_entry_count: u8,
    pub has_query: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    LeaderSkipsSync,
    FollowerSkipsSync,
    FollowerIgnoresLog,
    FollowerIgnoresTerm,
    QueryIgnoresTerm,
    QueryAsksFollowerEarly,
    /// A leader's horizon has only the entries of earlier terms, as while it gets no acknowledgement.
    HorizonOmitsAttachments,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    entry_count: u8,
    /// Zero after `entry_count`.
    terms: [u8; MAX_ENTRY_COUNT],
}

impl Log {
    fn get_prefix(mut self, entry_count: u8) -> Self {
        self.entry_count = self.entry_count.min(entry_count);
        self.terms[self.entry_count.into()..].fill(0);
        self
    }

    fn starts_with(self, prefix: Self) -> bool {
        self.get_prefix(prefix.entry_count) == prefix
    }

    fn get_last_term(self) -> u8 {
        self.terms.into_iter().fold(0, u8::max)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    log: Log,
    synced_term: u8,
    synced_log: Log,
    is_leader: bool,
    /// The log up to the entry whose attachments wait for the next sync: to go to a follower, and to be released.
    unsent: Log,
    unreleased: Log,
}

/// The leader of one term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leadership {
    replica_index: u8,
    log: Log,
    /// The attachments of its own entries up to this count have been sent.
    attached_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Query {
    /// What was released when the root sent its requests.
    expected: Option<Log>,
    /// The term of the leader's answer, and whether its horizon covers `expected`.
    validation: Option<(u8, bool)>,
    /// The index and the term of the follower that has answered.
    follower: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    leaderships: [Leadership; MAX_TERM + 1],
    /// The longest log whose last entry has had its attachments released.
    released: Log,
    has_conflicting_release: bool,
    has_outdated_answer: bool,
    query: Query,
}

impl State {
    /// The replicas are symmetric, so this stands for every first election.
    pub fn after_first_election() -> Self {
        let mut state = Self::default();
        state.elect_leader(0, 1, 1);
        state
    }

    pub fn check_properties(&self) -> Result<(), &'static str> {
        let later_leaders =
            self.replicas.iter().filter(|replica| replica.is_leader && replica.term >= self.released.get_last_term());
        if self.has_conflicting_release {
            Err("the released entries are in one log")
        } else if later_leaders.into_iter().any(|leader| !leader.log.starts_with(self.released)) {
            Err("each later leader has the released entries")
        } else if self.has_outdated_answer {
            Err("a validated query covers the entries that were released before it")
        } else {
            Ok(())
        }
    }

    pub fn list_successors(&self, bounds: Bounds, bug: Option<Bug>) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add_step = |is_enabled: bool, step: &dyn Fn(&mut Self)| {
            if is_enabled {
                let mut successor = *self;
                step(&mut successor);
                successors.push(successor);
            }
        };
        let is_query_sent = self.query.expected.is_some();
        add_step(bounds.has_query && !is_query_sent, &|state| state.query.expected = Some(state.released));
        for (index, replica) in self.replicas.iter().enumerate() {
            add_step(true, &|state| state.sync_replica(index));
            add_step(true, &|state| state.crash_replica(index));
            let has_room = replica.log.entry_count < bounds.max_entry_count;
            add_step(replica.is_leader && has_room, &|state| state.propose_entry(index, bug));
            for (voter_index, voter) in self.replicas.iter().enumerate().filter(|(other, _)| *other != index) {
                let get_end = |log: Log| (log.get_last_term(), log.entry_count);
                let term = replica.term.max(voter.term) + 1;
                let is_granted = term <= bounds.max_term && get_end(replica.log) >= get_end(voter.log);
                add_step(is_granted, &|state| state.elect_leader(index, voter_index, term));
            }
            for (term, leadership) in
                (0..).zip(self.leaderships).filter(|(_, other)| usize::from(other.replica_index) != index)
            {
                for prefix in (1..=leadership.log.entry_count).map(|count| leadership.log.get_prefix(count)) {
                    add_step(term >= replica.term, &|state| state.accept_entries(index, term, prefix));
                    let is_sent = prefix.get_last_term() == term && prefix.entry_count <= leadership.attached_count;
                    let is_accepted = (replica.term == term || bug == Some(Bug::FollowerIgnoresTerm))
                        && (replica.log.starts_with(prefix) || bug == Some(Bug::FollowerIgnoresLog));
                    add_step(is_sent && is_accepted, &|state| state.accept_attachments(index, prefix, bug));
                }
            }
            let is_validating = is_query_sent && replica.is_leader && self.query.validation.is_none();
            add_step(is_validating, &|state| state.validate_query(index, bug));
            let is_asked = (is_query_sent || bug == Some(Bug::QueryAsksFollowerEarly)) && self.query.follower.is_none();
            add_step(is_asked, &|state| state.query.follower = Some((index as u8, replica.term)));
        }
        if let Query { validation: Some((term, is_complete)), follower: Some((index, follower_term)), .. } = self.query
        {
            let is_majority = index != self.leaderships[usize::from(term)].replica_index;
            let is_proven = is_majority && (follower_term == term || bug == Some(Bug::QueryIgnoresTerm));
            add_step(is_proven, &|state| state.has_outdated_answer = !is_complete);
        }
        successors
    }

    /// Both votes are synced before they count.
    fn elect_leader(&mut self, index: usize, voter_index: usize, term: u8) {
        for other in [index, voter_index] {
            (self.replicas[other].term, self.replicas[other].is_leader) = (term, other == index);
            self.sync_replica(other);
        }
        let log = self.replicas[index].log;
        self.leaderships[usize::from(term)] = Leadership { replica_index: index as u8, log, attached_count: 0 };
    }

    fn propose_entry(&mut self, index: usize, bug: Option<Bug>) {
        let Replica { term, log, unsent, .. } = &mut self.replicas[index];
        log.terms[usize::from(log.entry_count)] = *term;
        log.entry_count += 1;
        (*unsent, self.leaderships[usize::from(*term)].log) = (*log, *log);
        if bug == Some(Bug::LeaderSkipsSync) {
            self.send_attachments(index);
        }
    }

    /// They leave also if the replica has stepped down since, or has replaced the entry.
    fn send_attachments(&mut self, index: usize) {
        let unsent = std::mem::take(&mut self.replicas[index].unsent);
        self.leaderships[usize::from(unsent.get_last_term())].attached_count = unsent.entry_count;
    }

    fn accept_entries(&mut self, index: usize, term: u8, prefix: Log) {
        let replica = &mut self.replicas[index];
        (replica.term, replica.is_leader) = (term, false);
        if !replica.log.starts_with(prefix) {
            replica.log = prefix;
        }
    }

    fn accept_attachments(&mut self, index: usize, prefix: Log, bug: Option<Bug>) {
        self.replicas[index].unreleased = prefix;
        if bug == Some(Bug::FollowerSkipsSync) {
            self.release_attachments(index);
        }
    }

    fn release_attachments(&mut self, index: usize) {
        let log = std::mem::take(&mut self.replicas[index].unreleased);
        if log.starts_with(self.released) {
            self.released = log;
        }
        self.has_conflicting_release |= !self.released.starts_with(log);
    }

    fn sync_replica(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        (replica.synced_term, replica.synced_log) = (replica.term, replica.log);
        self.send_attachments(index);
        self.release_attachments(index);
    }

    fn crash_replica(&mut self, index: usize) {
        let Replica { synced_term, synced_log, .. } = self.replicas[index];
        self.replicas[index] =
            Replica { term: synced_term, log: synced_log, synced_term, synced_log, ..Replica::default() };
    }

    /// Every entry of the model has attachments, so the horizon is the leader's whole log.
    fn validate_query(&mut self, index: usize, bug: Option<Bug>) {
        let Replica { term, mut log, .. } = self.replicas[index];
        while bug == Some(Bug::HorizonOmitsAttachments) && log.get_last_term() == term {
            log = log.get_prefix(log.entry_count - 1);
        }
        self.query.validation = Some((term, self.query.expected.is_some_and(|expected| log.starts_with(expected))));
    }
}
