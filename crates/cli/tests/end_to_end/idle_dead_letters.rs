//! The dead letters of vats that have no leader.

use crate::{
    harness::wait_until,
    idle_vats::{start_cluster, wait_until_idle},
};

#[test]
fn dead_letters_of_idle_vats_are_listed_and_discarded() {
    let cluster = start_cluster();
    let source = r#"import { Persistent, create, send } from "vatline";
export class User extends Persistent { fail() { throw new Error("defect"); } }
export default class Root extends Persistent {
  async createUser() { send(await create(User, [], { newVat: true })).fail(); }
}"#;
    let path = cluster.temporary_directory.path().join("app.ts");
    std::fs::write(&path, source).unwrap();
    let root = cluster.run_json(&["deploy", path.to_str().unwrap()])["root"].as_str().unwrap().to_owned();
    (0..3).for_each(|_| _ = cluster.run(&["call", &root, "createUser"]));
    let list_letters = || cluster.run_json(&["dead-letters", "list"]).as_array().unwrap().clone();
    wait_until(|| list_letters().len() == 3);
    for expected_count in [3, 2] {
        wait_until_idle(&cluster);
        let letters = list_letters();
        assert_eq!(letters.len(), expected_count);
        wait_until_idle(&cluster);
        cluster.run(&[
            "dead-letters",
            "discard",
            &letters[0]["timeline"].to_string(),
            letters[0]["id"].as_str().unwrap(),
        ]);
    }
}
