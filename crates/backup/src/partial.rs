//! Tells from the committed and prepared turns of a salvage which transactions are partial after its restore.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use vatline_model::{TimelineId, Timestamp, admin::record::RecordedTurn};
use vatline_transaction::PreparedTurn;

#[derive(Debug, Default, Serialize)]
pub struct PartialTransaction {
    /// The end of [`RecordedTurn::transaction`] in all its turns, also in those that a restored cluster commits.
    pub tag: String,
    /// The participants that have neither committed nor prepared it in the salvage.
    pub missing_timelines: BTreeSet<TimelineId>,
    /// The participants that have it prepared. A restored cluster commits or aborts it there.
    pub undecided_timelines: BTreeSet<TimelineId>,
    /// The participants whose turn may be among those that could not be read.
    pub unknown_timelines: BTreeSet<TimelineId>,
    /// Committed turns that the salvage has.
    pub turns: Vec<RecordedTurn>,
}

#[derive(Clone, Default)]
struct UndecidedTransaction {
    prepared_timelines: BTreeSet<TimelineId>,
    known_participants: BTreeSet<TimelineId>,
    accepted_commits: BTreeSet<Option<Timestamp>>,
    has_salvaged_sequencer: bool,
}

pub(crate) struct Classifier {
    salvaged: BTreeSet<TimelineId>,
    /// See [`crate::SalvageReport::abandoned_timelines`].
    abandoned: BTreeSet<TimelineId>,
    /// By tag.
    undecided: BTreeMap<String, UndecidedTransaction>,
}

impl Classifier {
    /// `prepared_turns` is indexed by timeline.
    pub fn new(salvaged: &[TimelineId], prepared_turns: &[Vec<PreparedTurn>]) -> Self {
        let mut undecided = BTreeMap::<_, UndecidedTransaction>::new();
        for (timeline, turns) in (0..).map(TimelineId).zip(prepared_turns) {
            for turn in turns {
                let transaction = undecided.entry(format_tag(turn.tag)).or_default();
                transaction.prepared_timelines.insert(timeline);
                transaction.has_salvaged_sequencer |= turn.sequencer.is_some_and(|id| salvaged.contains(&id));
                transaction.accepted_commits.insert(turn.accepted_commit);
                transaction.known_participants.extend(turn.known_participants.iter().chain([&timeline]));
            }
        }
        Self { salvaged: salvaged.iter().copied().collect(), abandoned: BTreeSet::new(), undecided }
    }

    /// Any participant can lack its turn of a transaction that one of the salvaged timelines `abandoned` takes part in.
    pub fn with_abandoned_timelines(self, abandoned: &[TimelineId]) -> Self {
        Self { abandoned: abandoned.iter().copied().collect(), ..self }
    }

    pub fn needs_turn(&self, turn: &RecordedTurn) -> bool {
        iter_partners(turn).any(|other| {
            self.salvaged.contains(&other)
                || self.salvaged.contains(&turn.timeline)
                || self.undecided.contains_key(get_tag(turn))
        })
    }

    /// Returns the partial and the uncertain transactions. Each of `committed` holds the turns of one, and is not empty.
    /// `unread_bounds` has, for each timeline with unread turns, a clock that none of them exceeds.
    pub fn classify_transactions(
        &self,
        committed: impl Iterator<Item = Vec<RecordedTurn>>,
        unread_bounds: &BTreeMap<TimelineId, Timestamp>,
    ) -> [Vec<PartialTransaction>; 2] {
        let (mut listed, mut uncommitted_tags) = (Vec::new(), BTreeSet::from_iter(self.undecided.keys().cloned()));
        for turns in committed {
            let tag = get_tag(&turns[0]).to_owned();
            uncommitted_tags.remove(&tag);
            listed.extend(self.describe_transaction(tag, turns, unread_bounds));
        }
        listed.extend(
            uncommitted_tags.into_iter().filter_map(|tag| self.describe_transaction(tag, Vec::new(), unread_bounds)),
        );
        listed.into_iter().partition(|found| !found.turns.is_empty() && !found.missing_timelines.is_empty()).into()
    }

    /// Returns `None` if the salvage cannot have made the transaction partial.
    fn describe_transaction(
        &self,
        tag: String,
        turns: Vec<RecordedTurn>,
        unread_bounds: &BTreeMap<TimelineId, Timestamp>,
    ) -> Option<PartialTransaction> {
        let UndecidedTransaction {
            prepared_timelines: undecided_timelines,
            known_participants: mut participants,
            accepted_commits,
            has_salvaged_sequencer,
        } = self.undecided.get(&tag).cloned().unwrap_or_default();
        participants.extend(turns.iter().flat_map(|turn| iter_partners(turn).chain([turn.timeline])));
        let is_missing = |other: &TimelineId| {
            !undecided_timelines.contains(other) && turns.iter().all(|turn| turn.timeline != *other)
        };
        let clock = turns.first().map(|turn| turn.clock);
        // A turn of release 0.1.0 has its timeline and index instead of a tag, so no other turn matches it.
        let is_searched = |other: &TimelineId| {
            !tag.contains('-') && unread_bounds.get(other).is_none_or(|bound| Some(*bound) < clock)
        };
        let can_lack_turn = if participants.is_disjoint(&self.abandoned) { &self.salvaged } else { &participants };
        let (missing_timelines, unknown_timelines): (BTreeSet<_>, BTreeSet<_>) =
            participants.intersection(can_lack_turn).copied().filter(is_missing).partition(is_searched);
        // Recoveries can disagree if an acceptor has lost entries, and the directory is an acceptor of every attempt.
        let has_salvaged_acceptor = has_salvaged_sequencer
            || self.salvaged.contains(&TimelineId::DIRECTORY)
            || !participants.is_disjoint(&self.salvaged);
        // A recovery can then find no other value than the commit that is applied elsewhere.
        let is_commit_certain =
            accepted_commits.iter().all(|commit| turns.first().is_some_and(|turn| *commit == Some(turn.clock)));
        let is_whole = missing_timelines.is_empty() && unknown_timelines.is_empty() && is_commit_certain;
        let transaction = PartialTransaction { tag, missing_timelines, undecided_timelines, unknown_timelines, turns };
        (has_salvaged_acceptor && !is_whole).then_some(transaction)
    }
}

pub(crate) fn format_tag(tag: [u8; 8]) -> String {
    format!("{:016x}", u64::from_be_bytes(tag))
}

pub(crate) fn get_tag(turn: &RecordedTurn) -> &str {
    turn.transaction.split_once('-').unwrap_or_default().1
}

/// Iterates over the other timelines that `turn` shows to have a turn of its transaction.
pub(crate) fn iter_partners(turn: &RecordedTurn) -> impl Iterator<Item = TimelineId> {
    turn.participants.iter().copied().chain([turn.root]).filter(|other| *other != turn.timeline && turn.error.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Classifies a transaction of the timelines 1 to 3, whose root is 1. Returns the missing and the undecided timelines
    /// of its entry in each list. `prepared` has the clocks of accepted commits.
    fn classify_transaction(
        salvaged: u32,
        committed: &[u32],
        prepared: &[(u32, Option<u64>)],
    ) -> [Option<[Vec<u32>; 2]>; 2] {
        let list_participants = |timeline| (1..=if timeline == 1 { 3 } else { 1 }).map(TimelineId).collect();
        let mut prepared_turns = vec![Vec::new(); 4];
        for &(timeline, commit) in prepared {
            let turn = PreparedTurn {
                tag: [0, 1, 2, 3, 4, 5, 6, 0xab],
                known_participants: list_participants(timeline),
                accepted_commit: commit.map(Timestamp),
                sequencer: None,
            };
            prepared_turns[timeline as usize].push(turn);
        }
        let classifier = Classifier::new(&[TimelineId(salvaged)], &prepared_turns);
        let build_turn = |&timeline: &u32| RecordedTurn {
            timeline: TimelineId(timeline),
            transaction: "9-00010203040506ab".into(),
            clock: Timestamp(9),
            root: TimelineId(1),
            participants: list_participants(timeline),
            ..RecordedTurn::default()
        };
        let turns: Vec<_> = committed.iter().map(build_turn).filter(|turn| classifier.needs_turn(turn)).collect();
        let transactions = [turns].into_iter().filter(|turns| !turns.is_empty());
        classifier.classify_transactions(transactions, &BTreeMap::new()).map(|listed| {
            assert!(listed.len() <= 1, "{listed:?}");
            let found = listed.first()?;
            Some([&found.missing_timelines, &found.undecided_timelines].map(|ids| ids.iter().map(|id| id.0).collect()))
        })
    }

    #[test]
    fn a_prepared_turn_is_not_missing() {
        assert_eq!(classify_transaction(3, &[1, 2], &[(3, None)]), [None, Some([vec![], vec![3]])]);
        assert_eq!(classify_transaction(3, &[1, 2], &[]), [Some([vec![3], vec![]]), None]);
    }

    #[test]
    fn a_commit_that_all_prepared_participants_have_accepted_is_whole() {
        assert_eq!(classify_transaction(3, &[1], &[(2, Some(9)), (3, Some(9))]), [None, None]);
        assert_eq!(classify_transaction(3, &[1], &[(2, Some(9))]), [Some([vec![3], vec![2]]), None]);
        for commit in [None, Some(8)] {
            assert_eq!(classify_transaction(3, &[1], &[(2, Some(9)), (3, commit)]), [None, Some([vec![], vec![2, 3]])]);
        }
    }

    #[test]
    fn a_prepared_root_names_the_missing_participant() {
        assert_eq!(classify_transaction(3, &[2], &[(1, None)]), [Some([vec![3], vec![1]]), None]);
    }

    #[test]
    fn an_undecided_transaction_is_uncertain_if_an_acceptor_is_salvaged() {
        assert_eq!(classify_transaction(3, &[], &[(1, None), (2, None)]), [None, Some([vec![3], vec![1, 2]])]);
        assert_eq!(classify_transaction(0, &[], &[(2, None)]), [None, Some([vec![], vec![2]])]);
    }

    #[test]
    fn an_undecided_transaction_is_uncertain_if_its_sequencer_is_salvaged() {
        let (known_participants, sequencer) = (vec![TimelineId(1), TimelineId(2)], Some(TimelineId(3)));
        let prepared_turns =
            [vec![], vec![PreparedTurn { tag: [1; 8], known_participants, accepted_commit: None, sequencer }]];
        for (salvaged, expected_count) in [(3, 1), (4, 0)] {
            let classifier = Classifier::new(&[TimelineId(salvaged)], &prepared_turns);
            let lists = classifier.classify_transactions(std::iter::empty(), &BTreeMap::new());
            assert_eq!(lists.map(|listed| listed.len()), [0, expected_count]);
        }
    }

    #[test]
    fn whole_and_unaffected_transactions_are_not_listed() {
        assert_eq!(classify_transaction(3, &[1, 2, 3], &[]), [None, None]);
        assert_eq!(classify_transaction(4, &[1], &[(2, None), (3, None)]), [None, None]);
    }
}
