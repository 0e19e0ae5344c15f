//! A restore refuses a key from before its backup.

use std::{fs, path::Path};

use super::{assert_refused, restore_backup, take_backup};
use crate::harness::TestCluster;

fn verify_backup(backup_path: &str, key_path: &Path) -> Result<(), String> {
    let arguments = ["restore", backup_path, "--verify-only", "--cluster-key", key_path.to_str().unwrap()];
    let output = TestCluster::new().try_run(&arguments);
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn a_key_from_before_a_rotation_restores_only_earlier_backups() {
    let cluster = TestCluster::start(1);
    let old_root = cluster.run(&["deploy", super::MARKET_PATH]);
    cluster.run(&["rotate", "cluster-key"]);
    let get_path = |name: String| cluster.temporary_directory.path().join(name);
    let (mut key_paths, mut backup_paths) = (Vec::new(), Vec::new());
    for (index, command) in ["status", "cluster-key --finish", "token root", "token root"].into_iter().enumerate() {
        cluster.run(&Vec::from_iter(["rotate"].into_iter().chain(command.split(' '))));
        key_paths.push(get_path(format!("{index}.key")));
        fs::copy(cluster.path.join("cluster.key"), &key_paths[index]).unwrap();
        backup_paths.push(get_path(index.to_string()).to_str().unwrap().to_owned());
        cluster.run(&["backup", &backup_paths[index], "--omit-cluster-key"]);
    }
    for (backup_index, backup_path) in backup_paths.iter().enumerate() {
        for (key_index, key_path) in key_paths.iter().enumerate() {
            let result =
                verify_backup(backup_path, key_path).map_err(|error| error.contains("is older than the backup"));
            let expected = if key_index < backup_index { Err(true) } else { Ok(()) };
            assert_eq!(result, expected, "backup_index={backup_index} key_index={key_index}");
        }
    }
    let key_option = |index: usize| ["--cluster-key", key_paths[index].to_str().unwrap()];
    TestCluster::new().assert_failure(&[&["restore", &backup_paths[3]][..], &key_option(2)].concat(), "is older");
    assert_refused(&restore_backup(&backup_paths[3], &key_option(3)), &old_root);

    // A backup of release 0.4.0 has only its copy of the key.
    let backup_path = take_backup(&cluster, "unlisted");
    let manifest_path = Path::new(&backup_path).join("manifest.json");
    let manifest = fs::read_to_string(&manifest_path).unwrap();
    fs::write(manifest_path, manifest.replace("refused_tokens", "ignored")).unwrap();
    assert_eq!([1, 3].map(|index| verify_backup(&backup_path, &key_paths[index]).is_ok()), [false, true]);
}
