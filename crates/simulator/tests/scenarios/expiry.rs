//! The expiry of stored results.

use std::time::Duration;

use vatline_model::client::ResponseBody;
use vatline_simulator::{Simulation, cluster::ClusterOptions};

use crate::support::*;

#[test]
fn results_expire_while_another_timeline_of_the_node_has_many_recent_ones() -> TestResult {
    let mut options = ClusterOptions::new(1);
    options.settings.transaction.result_retention = Duration::from_secs(60);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(4)?;
    let programs: Vec<_> = (0..20).map(|_| simulation.submit_call(B, vec![read(B, 0)]).0).collect();
    let count_results = |simulation: &mut Simulation| {
        let has_result = |program: &&_| {
            let task = simulation.clients.submit_repeat(simulation.time(), **program);
            let response = simulation.wait_for_task(task, Duration::from_secs(5)).unwrap();
            matches!(response, ResponseBody::Committed { result: Some(_), .. })
        };
        programs.iter().filter(has_result).count()
    };
    simulation.run_for(Duration::from_secs(50))?;
    assert!(count_results(&mut simulation) > 0);
    for _ in 0..300 {
        (0..50).for_each(|_| _ = simulation.submit_call(A, vec![read(A, 0)]));
        simulation.run_for(Duration::from_millis(20))?;
    }
    simulation.run_for(Duration::from_secs(30))?;
    assert_eq!(count_results(&mut simulation), 0);
    Ok(())
}
