//! A backup of an abandoned history, with an archive that has only the new one.

use super::*;

#[test]
fn an_archive_that_began_after_a_rollback_does_not_continue_an_abandoned_backup() {
    // The backup has 40 transfers that the rollback abandons.
    for new_transfer_count in [0, 5, 40, 45] {
        let mut model = Model::start();
        model.run_for(2500);
        let vats = model.vats.clone();
        model.run_for(2000);
        model.take_backup();
        model.run_for(2000);
        fs::remove_dir_all(model.directory.path().join(CLUSTER_ID)).unwrap();
        (model.vats, model.transfer_times_ms) = (vats, Vec::new());
        (1..=3).for_each(|node| model.start_node(node));
        // The snapshot of node 3 had a spool file.
        let (clock, fence) = (convert_ms(2400), Timestamp(0));
        model.upload_object(3, |index| index.header = CaptureHeader { clock, time: clock, fence, ..index.header });
        (0..new_transfer_count).for_each(|_| model.commit_transfer(1));
        for node in [1, 2, 3, 1, 2, 3] {
            model.time_ms += 300;
            model.upload_object(node, |_| {});
        }
        for target in [RecoveryTarget::Latest, RecoveryTarget::Cut(convert_ms(7000))] {
            let error = model.recover(target).expect_err(&format!("new_transfer_count={new_transfer_count}"));
            assert!(error.contains("old data directories"), "{error}");
            assert_eq!(model.recover_to_named_cut(&error), convert_ms(4500));
        }
    }
}

#[test]
fn an_archive_that_ends_while_the_backup_is_taken_is_no_rollback() {
    let mut model = Model::start_with_backup();
    // As after an election between the cut and the seal, whose entry has no clock.
    model.manifest.as_mut().unwrap().timelines[1].position.entry_index += 1;
    model.time_ms += 1;
    (1..=3).for_each(|node| model.upload_object(node, |_| {}));
    assert_eq!(model.recover(RecoveryTarget::Latest).unwrap().0, convert_ms(2500));
}

#[test]
fn a_timeline_without_content_that_was_idle_during_the_backup_is_no_rollback() {
    let mut model = Model::start_with_backup();
    // The backup has the index of its elections, and the nodes report index 0.
    model.manifest.as_mut().unwrap().timelines[0].position.entry_index = 2;
    model.run_for(5000);
    let time = convert_ms(5020);
    assert_eq!(model.recover(RecoveryTarget::Time(time)), Ok((time, model.count_transfers(time))));
    assert!(model.recover(RecoveryTarget::Latest).unwrap().0 > convert_ms(6000));
}

#[test]
fn an_empty_disk_does_not_revive_the_defect_of_a_spool_file_from_before_the_backup() {
    let mut model = Model::start();
    model.history = HistoryId(6);
    model.upload_object(3, |index| index.header.history = HistoryId(5));
    model.run_with_reports(2500, |_, index| index.header.is_full = true);
    model.take_backup();
    model.run_for(3000);
    // It uploads once before a peer tells it of the rollbacks.
    model.start_node(3);
    model.upload_object(3, |index| index.header.history = HistoryId::default());
    model.time_ms += 300;
    model.upload_object(3, |index| index.header.is_full = true);
    assert!(model.recover(RecoveryTarget::Latest).unwrap().0 > convert_ms(4000));
}
