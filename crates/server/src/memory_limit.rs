//! Derives a node's default memory budget from the machine, the control group and the resource limits.

use std::{fs, path::Path};

use rustix::process::{Resource, getrlimit};

/// Nodes that share memory rarely need their whole shares at once, and a smaller share would refuse ordinary work.
const MIN_SHARE_BYTES: usize = 512 << 20;
/// The kernel kills a process above the limit of its control group, and these bytes are outside the budget: stacks, socket
/// buffers, and the free pages that each thread's heap keeps.
const CONTROL_GROUP_RESERVE_BYTES: usize = 64 << 20;
/// The mount point, the controller's name in `/proc/self/cgroup` and the limit's file, for versions 2 and 1.
const CONTROL_GROUP_LAYOUTS: [(&str, &str, &str); 2] =
    [("sys/fs/cgroup", "", "memory.max"), ("sys/fs/cgroup/memory", "memory", "memory.limit_in_bytes")];

/// Returns the lowest limit that applies to this process, if `local_node_count` nodes run on the machine.
pub fn detect_memory_limit(local_node_count: usize) -> usize {
    let limits = [
        read_machine_bytes().map(|byte_count| compute_share(byte_count, local_node_count)),
        read_control_group_limit(Path::new("/"), local_node_count),
        // This limit also counts stacks, unused capacity, and the free pages that the allocator has returned.
        getrlimit(Resource::Data).current.map(|byte_count| byte_count as usize / 2),
    ];
    limits.into_iter().flatten().min().unwrap_or(usize::MAX)
}

#[cfg(target_os = "linux")]
fn read_machine_bytes() -> Option<usize> {
    let information = rustix::system::sysinfo();
    Some(information.totalram as usize * information.mem_unit as usize)
}

#[cfg(not(target_os = "linux"))]
fn read_machine_bytes() -> Option<usize> {
    None
}

fn compute_share(limit_bytes: usize, node_count: usize) -> usize {
    (limit_bytes / node_count).max(MIN_SHARE_BYTES).min(limit_bytes)
}

/// The limit of a group that holds only this process is its own. Any other is shared by the local nodes.
fn read_control_group_limit(root: &Path, local_node_count: usize) -> Option<usize> {
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
    let read_limit = |(mount_point, controller, file_name): (&str, &str, &str)| {
        let group = memberships.lines().find_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == controller).then_some(Path::new(group))
        })?;
        let limits = group.ancestors().filter_map(|group| {
            let read_file = |name| fs::read_to_string(root.join(mount_point).join(group).join(name)).ok();
            let limit_bytes = read_file(file_name)?.trim().parse().ok()?;
            let is_exclusive = read_file("cgroup.procs").is_some_and(|processes| processes.lines().count() == 1);
            let share_bytes = compute_share(limit_bytes, if is_exclusive { 1 } else { local_node_count });
            Some(share_bytes - CONTROL_GROUP_RESERVE_BYTES.min(share_bytes / 2))
        });
        limits.min()
    };
    CONTROL_GROUP_LAYOUTS.into_iter().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_the_enclosing_groups_applies() {
        let (version_1, version_2) = ("5:cpu:/\n4:memory:/a/b\n0::/\n", "0::/a/b\n");
        let cases: [(&str, &[(&str, &str)], _); 6] = [
            (version_2, &[("a/b/memory.max", "max\n")], None),
            (version_2, &[("a/b/memory.max", "8589934592\n"), ("a/b/cgroup.procs", "7\n")], Some(8128 << 20)),
            (version_2, &[("a/b/memory.max", "8589934592\n"), ("a/b/cgroup.procs", "7\n8\n")], Some(1984 << 20)),
            (version_2, &[("a/b/memory.max", "max\n"), ("a/memory.max", "1073741824\n")], Some(448 << 20)),
            (version_1, &[("memory/a/b/memory.limit_in_bytes", "8589934592\n")], Some(1984 << 20)),
            // A container mounts its own group at the root.
            (version_1, &[("memory/memory.limit_in_bytes", "268435456\n")], Some(192 << 20)),
        ];
        for (memberships, files, expected) in cases {
            let root = tempfile::tempdir().unwrap();
            let files = files.iter().map(|&(name, text)| (format!("sys/fs/cgroup/{name}"), text));
            for (name, text) in files.chain([("proc/self/cgroup".into(), memberships)]) {
                fs::create_dir_all(root.path().join(&name).parent().unwrap()).unwrap();
                fs::write(root.path().join(name), text).unwrap();
            }
            assert_eq!(read_control_group_limit(root.path(), 4), expected);
        }
    }
}
