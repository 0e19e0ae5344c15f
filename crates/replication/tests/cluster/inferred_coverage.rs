//! Disks of a release without registrations, which cannot know from the map whether their node has run on another.

use crate::{harness::Disk, *};

const VAT: TimelineId = TimelineId(1);

/// Starts `node` with a stored map that ends before `first_unmapped_vat`.
fn start_unregistered_node(cluster: &mut Cluster, node: NodeId, first_unmapped_vat: TimelineId) {
    cluster.start_node(node);
    cluster.get_replicator(node).set_unmapped_vats(first_unmapped_vat..TimelineId(VAT.0 + 1));
}

#[test]
fn returned_disks_do_not_found_the_vat_of_their_replacements_again() {
    // Node 4 has seen the replacements only if it shares a timeline with them.
    for (peer, first_unmapped_vat) in [(3, VAT), (4, VAT), (4, TimelineId(VAT.0 + 1))] {
        let mut cluster = Cluster::new(1, 4, |_| {});
        cluster.create_timelines(1, &get_nodes(&[1, 2, peer]));
        cluster.wait_for_commits(ms(500));
        let originals = [NODE_1, NODE_2].map(|node| {
            cluster.kill_node(node);
            (node, std::mem::replace(&mut cluster.get_machine(node).disk, Disk::new(node.0.into())))
        });
        cluster.heal_faults();
        cluster.create_timelines(1, &[NODE_1, NODE_2, NODE_3]);
        cluster.run_until(ms(5_000), |cluster| cluster.timelines[&VAT].acknowledged_step_count > 0);

        [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.kill_node(node));
        cluster.get_machine(NODE_3).disk = Disk::new(3);
        for (node, disk) in originals {
            cluster.get_machine(node).disk = disk;
            start_unregistered_node(&mut cluster, node, first_unmapped_vat);
        }
        for _ in 0..2 {
            cluster.run_for(ms(5_000));
            assert!([NODE_1, NODE_2].iter().all(|&node| !cluster.get_replicator(node).is_uncreated(VAT)));
            assert_eq!(cluster.find_leader(VAT), None);
            cluster.heal_faults();
        }
    }
}

#[test]
fn disks_that_were_never_replaced_found_a_vat_that_their_maps_lacked() {
    let (mut cluster, nodes) = (start_cluster(3, 1, |_| {}), [NODE_1, NODE_2, NODE_3]);
    nodes.into_iter().for_each(|node| cluster.kill_node(node));
    cluster.create_timelines(1, &nodes);
    for node in nodes {
        start_unregistered_node(&mut cluster, node, VAT);
        cluster.run_for(ms(2_000));
    }
    cluster.verify_replicas();
}
