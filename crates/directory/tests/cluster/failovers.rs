//! Commands during which the directory changes its leader.

use vatline_model::{admin::directory::*, *};

use crate::harness::{Cluster, SECOND};

#[test]
fn a_successful_deploy_is_installed_whenever_a_busy_directory_transfers_its_leadership() {
    for step_count in 0..40 {
        let mut cluster = Cluster::start(3, 1);
        let leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
        let gateway = NodeId(leader.0 % 3 + 1);
        let classes = vec![Class { name: "Root".into(), id: ClassId(1), version: 1 }];
        let application = Application { bundle: "code".into(), classes, root_class: "Root".into() };
        let request_id = cluster.send_request(
            gateway,
            DirectoryRequest::Deploy { id: 1, previous: None, application, options: Default::default() },
        );
        for step in 0..step_count {
            // The requests keep a proposal in flight, and the pauses make the deploy's commands arrive between two commits.
            cluster.send_request(leader, DirectoryRequest::ConfirmMembers);
            cluster.get_process(gateway).is_paused = step % 3 != 0;
            cluster.run_for(SECOND / 1000);
        }
        cluster.get_process(gateway).is_paused = false;
        assert!(cluster.get_process(leader).replicator.transfer_leadership(TimelineId::DIRECTORY, gateway));

        let reply: DeployReply = cluster.wait_for_reply(request_id).unwrap();
        let installed = &cluster.get_process(gateway).bundle;
        assert_eq!(*installed, Some((reply.version, "code".into())), "step_count={step_count}");
    }
}
