//! Gives each shard of a busy node cores of its own.
//!
//! Linux often wakes a thread on a core that is in use, although another is idle. The thread that loses then waits for
//! a scheduler tick, and every batch of a hot row waits for it. See `journal/decisions/performance/efficiency.md`.
//!
//! The first quarter of the allowed cores runs the disk threads. A node that is not busy uses any core for any thread.
//!
//! On the shared cores a log sync would wait several times for the time slice of a checkpoint to end. A thread with a
//! shorter slice preempts it, since Linux 6.12.

use std::{
    fs, io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    thread,
    time::Duration,
};

use rustix::{
    process::{Pid, getpriority_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use vatline_server::get_process_cpu_seconds;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// An assignment ends after this many consecutive polls with less than half of the utilization at which it begins.
const IDLE_POLL_COUNT: u32 = 6;
/// The shortest that Linux allows.
const LOG_TIME_SLICE: Duration = Duration::from_micros(100);
const LOG_THREAD: &str = "log-sync";
const SHARED_CORE_THREADS: [&str; 5] = [LOG_THREAD, "log-maintenance", "checkpoint", "compaction", "heap"];

/// How a node gets its cores.
#[derive(Clone, Copy)]
pub enum CorePolicy {
    /// Each shard takes one core that no other local node has. A reservation is a name in the abstract socket namespace, so
    /// it is exclusive among those nodes and ends with its process.
    Reserve,
    /// The shards and the sockets' thread divide all cores. So nodes that cannot see each other, as in containers that share a
    /// large machine, still load its cores evenly. See `journal/decisions/performance/queues-per-hop.md`.
    Divide,
}

struct Reservation {
    core: usize,
    _socket: UnixDatagram,
}

struct Assignment {
    /// The cores of each shard, and then those of the sockets' thread, if it has its own.
    groups: Vec<Vec<usize>>,
    _reservations: Vec<Reservation>,
}

impl CorePolicy {
    /// Returns the CPU time per second and shard from which a node is busy.
    fn get_min_utilization(self) -> f64 {
        match self {
            Self::Reserve => 0.6,
            Self::Divide => 0.4,
        }
    }

    /// Returns `None` if there are too few free `cores`.
    fn assign_cores(self, cores: &[usize], shard_count: usize) -> Option<Assignment> {
        match self {
            Self::Reserve => {
                let reservations: Vec<_> =
                    (0..shard_count).map(|_| reserve_core("vatline-core", cores)).collect::<Option<_>>()?;
                let groups = reservations.iter().map(|reservation| vec![reservation.core]).collect();
                Some(Assignment { groups, _reservations: reservations })
            }
            Self::Divide => {
                let group_count = shard_count + 1;
                let get_bound = |index: usize| index * cores.len() / group_count;
                let groups = (0..group_count).map(|index| cores[get_bound(index)..get_bound(index + 1)].to_vec());
                (cores.len() >= group_count).then(|| Assignment { groups: groups.collect(), _reservations: Vec::new() })
            }
        }
    }
}

/// Returns the allowed cores, and the number of them that are left to the disk threads.
fn list_cores() -> io::Result<(Vec<usize>, usize)> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let shared_count = cores.len().div_ceil(4).max(2).min(cores.len());
    Ok((cores, shared_count))
}

/// Returns true if each of `node_count` nodes that this process starts can reserve a core.
pub fn has_core_per_node(node_count: usize) -> bool {
    node_count > 1 && list_cores().is_ok_and(|(cores, shared_count)| node_count <= cores.len() - shared_count)
}

pub fn start_affinity_manager(policy: CorePolicy, shard_count: u8) -> io::Result<()> {
    let (cores, shared_count) = list_cores()?;
    thread::Builder::new()
        .name("affinity".into())
        .spawn(move || manage_affinity(policy, &cores, shared_count, shard_count.into()))
        .map(drop)
}

fn manage_affinity(policy: CorePolicy, cores: &[usize], shared_count: usize, shard_count: usize) {
    let (shared_cores, assignable_cores) = cores.split_at(shared_count);
    let (mut assignment, mut last_cpu_seconds, mut idle_poll_count) = (None, 0.0, 0);
    loop {
        thread::sleep(POLL_INTERVAL);
        let cpu_seconds = get_process_cpu_seconds();
        let utilization = (cpu_seconds - last_cpu_seconds) / POLL_INTERVAL.as_secs_f64() / shard_count as f64;
        last_cpu_seconds = cpu_seconds;
        let is_idle = utilization < policy.get_min_utilization() / 2.0;
        idle_poll_count = if is_idle { IDLE_POLL_COUNT.min(idle_poll_count + 1) } else { 0 };
        if assignment.is_none() && utilization >= policy.get_min_utilization() {
            assignment = policy.assign_cores(assignable_cores, shard_count);
        }
        // It is repeated, because a thread that the protocol thread starts inherits its core.
        let result = if assignment.take_if(|_| idle_poll_count == IDLE_POLL_COUNT).is_some() {
            schedule_threads(Duration::ZERO, |_| cores)
        } else if let Some(Assignment { groups, .. }) = &assignment {
            let find_group = |name: &str| match name {
                "protocol" if shard_count == 1 => groups.first(),
                "protocol" => groups.get(shard_count),
                _ => groups[..shard_count].get(name.strip_prefix("shard-")?.parse::<usize>().ok()?),
            };
            schedule_threads(LOG_TIME_SLICE, |name| match find_group(name) {
                Some(group) => group,
                _ if SHARED_CORE_THREADS.contains(&name) => shared_cores,
                _ => cores,
            })
        } else {
            Ok(())
        };
        if let Err(error) = result {
            tracing::debug!(%error, "cannot list the threads of this process");
        }
    }
}

fn reserve_core(namespace: &str, cores: &[usize]) -> Option<Reservation> {
    cores.iter().find_map(|&core| {
        let address = SocketAddr::from_abstract_name(format!("{namespace}-{core}")).ok()?;
        Some(Reservation { core, _socket: UnixDatagram::bind_addr(&address).ok()? })
    })
}

/// Restricts each thread of this process to the cores that `get_cores` returns for its name.
fn schedule_threads<'a>(log_time_slice: Duration, get_cores: impl Fn(&str) -> &'a [usize]) -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/task")? {
        let entry = entry?;
        let thread_id = entry.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        // A thread can end at any time.
        let (Some(thread_id), Ok(name)) = (thread_id, fs::read_to_string(entry.path().join("comm"))) else { continue };
        let mut set = CpuSet::new();
        get_cores(name.trim_end()).iter().for_each(|&core| set.set(core));
        if let Err(error) = sched_setaffinity(Some(thread_id), &set) {
            tracing::debug!(%error, name = name.trim_end(), "cannot set the affinity of a thread");
        }
        if name.trim_end() == LOG_THREAD
            && let Err(error) = set_time_slice(thread_id, log_time_slice)
        {
            tracing::debug!(%error, ?log_time_slice, "cannot set the time slice of the log thread");
        }
    }
    Ok(())
}

/// Zero selects the default. An older kernel ignores `time_slice`.
#[allow(unsafe_code, reason = "no library wraps `sched_setattr`")]
fn set_time_slice(thread_id: Pid, time_slice: Duration) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: getpriority_process(Some(thread_id))?,
        sched_priority: 0,
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel accesses only the `size` bytes of `attributes`, and writes none if it knows that size.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, thread_id.as_raw_pid(), &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_and_the_sockets_thread_divide_all_cores_or_none() {
        let divide_cores =
            |cores: &[usize]| CorePolicy::Divide.assign_cores(cores, 2).map(|assignment| assignment.groups);
        assert_eq!(divide_cores(&[2, 3, 4, 6, 7]), Some(vec![vec![2], vec![3, 4], vec![6, 7]]));
        assert_eq!(divide_cores(&[2, 3]), None);
    }

    #[test]
    fn core_is_reserved_once_until_its_reservation_is_dropped() {
        let namespace = format!("vatline-test-{}", std::process::id());
        let reserve = || reserve_core(&namespace, &[4, 7]);
        let (first, second) = (reserve().unwrap(), reserve().unwrap());
        assert_eq!((first.core, second.core), (4, 7));
        assert!(reserve().is_none());
        drop(first);
        assert_eq!(reserve().map(|reservation| reservation.core), Some(4));
    }
}
