//! Seeded workloads against the log on a simulated disk, with a fault at every step.

use std::ops::ControlFlow;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_storage::{LogBatch, LogOptions, LogSequence, LogWriter, SimulatedDisk, StorageError, open_log};

/// Drives a log, and tracks what it must contain.
struct Harness {
    seed: u64,
    rng: SmallRng,
    disk: SimulatedDisk,
    /// Every record that was handed to the writer; the record with sequence `n` is at index `n - 1`.
    records: Vec<Vec<u8>>,
    /// The number of records that were reported as durable, by a commit or by a recovery.
    durable_count: usize,
    log_start: LogSequence,
}

impl Harness {
    fn new(seed: u64) -> Self {
        Self {
            seed,
            rng: SmallRng::seed_from_u64(seed),
            disk: SimulatedDisk::new(seed),
            records: Vec::new(),
            durable_count: 0,
            log_start: LogSequence::FIRST,
        }
    }

    /// Opens the log, and checks that it holds exactly a prefix of `records` that includes every durable one.
    fn recover_log(&mut self) -> Result<LogWriter, StorageError> {
        let writer = open_log(self.disk.share(), LogOptions::for_simulation(self.rng.random()), self.log_start)?;
        let (handle, seed) = (writer.get_handle(), self.seed);
        let recovered_count = handle.get_durable_sequence().0 as usize;
        assert!(recovered_count >= self.durable_count, "seed={seed}: durable records were lost");
        assert!(recovered_count <= self.records.len(), "seed={seed}: stale records were recovered");
        self.records.truncate(recovered_count);
        self.durable_count = recovered_count;

        let mut expected_sequence = self.log_start;
        handle.read_records(self.log_start, |sequence, record| {
            assert_eq!(sequence, expected_sequence, "seed={seed}");
            assert!(record == self.records[sequence.0 as usize - 1], "seed={seed}: sequence={sequence} differs");
            expected_sequence = sequence.next();
            ControlFlow::Continue(())
        })?;
        assert_eq!(expected_sequence.0, recovered_count as u64 + 1, "seed={seed}");
        Ok(writer)
    }

    /// Recovers the log, then commits and truncates at random.
    fn run_workload(&mut self, commit_count: usize) -> Result<(), StorageError> {
        let mut writer = self.recover_log()?;
        for _ in 0..commit_count {
            let batches: Vec<_> = (0..self.rng.random_range(1..3)).map(|_| self.generate_batch()).collect();
            self.durable_count = writer.commit_batches(&batches)?.0 as usize;
            assert_eq!(self.durable_count, self.records.len());
            if self.rng.random_bool(0.2) {
                let latest = self.durable_count as u64 + 1;
                let earliest = if self.rng.random() { latest } else { self.log_start.0 };
                self.log_start = LogSequence(self.rng.random_range(earliest..=latest));
                writer.get_handle().truncate_below(self.log_start);
            }
        }
        Ok(())
    }

    fn generate_batch(&mut self) -> LogBatch {
        let mut batch = LogBatch::new(LogSequence(self.records.len() as u64 + 1));
        for _ in 0..self.rng.random_range(1..4) {
            let max_bytes = match self.rng.random_range(0..100) {
                0 => 150_000,
                1..30 => 9000,
                30..90 => 300,
                _ => 0,
            };
            let mut record = vec![0; self.rng.random_range(0..=max_bytes)];
            self.rng.fill(&mut record[..]);
            batch.append_bytes(&record);
            self.records.push(record);
        }
        batch
    }

    /// Runs a workload that may fail only with an I/O error. Returns true if it did.
    fn run_until_fault(&mut self, commit_count: usize) -> bool {
        match self.run_workload(commit_count) {
            Ok(()) => false,
            Err(StorageError::Io { .. }) => true,
            Err(error) => panic!("seed={}: {error}", self.seed),
        }
    }

    fn assert_recovery(&mut self) {
        self.disk.heal();
        self.run_workload(3).and_then(|()| self.recover_log()).unwrap_or_else(|error| {
            panic!("seed={}: {error}", self.seed);
        });
    }
}

#[test]
fn power_loss_after_any_operation_keeps_every_durable_record() {
    for seed in 0..20 {
        for operation_count in 0.. {
            let mut harness = Harness::new(seed);
            harness.disk.fail_after(operation_count);
            let has_failed = harness.run_until_fault(30);
            harness.disk.lose_power();
            harness.assert_recovery();
            if !has_failed {
                assert!(operation_count > 60, "seed={seed}: the workload ended after {operation_count} operations");
                break;
            }
        }
    }
}

/// Covers faults during recovery, and a process crash whose unsynced writes are lost only by a later power loss.
#[test]
fn repeated_faults_keep_every_durable_record() {
    let mut fault_count = 0;
    for seed in 0..400 {
        let mut harness = Harness::new(seed);
        for _ in 0..20 {
            match harness.rng.random_range(0..8) {
                0 => harness.disk.fail_next_sync(),
                1 => harness.disk.set_full(true),
                2..5 => harness.disk.fail_after(harness.rng.random_range(0..8)),
                _ => harness.disk.fail_after(harness.rng.random_range(0..50)),
            }
            fault_count += usize::from(harness.run_until_fault(15));
            harness.disk.heal();
            if harness.rng.random() {
                harness.disk.lose_power();
            }
        }
        harness.assert_recovery();
    }
    assert!(fault_count > 4000, "fault_count={fault_count}");
}

#[test]
fn bit_damage_is_reported_unless_it_loses_no_record() {
    let mut damaged_count = 0;
    for seed in 0..1500 {
        let mut harness = Harness::new(seed);
        harness.run_workload(15).unwrap();
        assert!(harness.disk.flip_random_bit());
        match harness.recover_log() {
            Ok(_) => {}
            Err(StorageError::Damaged { .. }) => damaged_count += 1,
            Err(error) => panic!("seed={seed}: {error}"),
        }
    }
    assert!(damaged_count > 100, "damaged_count={damaged_count}");
}
