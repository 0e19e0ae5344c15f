//! Gives each shard of a busy node a core of its own, on a machine that several nodes share.
//!
//! Linux often wakes a thread on a core that is in use, although another is idle. The thread that loses then waits for
//! a scheduler tick, and every batch of a hot row waits for it. See `journal/decisions/performance/efficiency.md`.
//!
//! The last quarter of the allowed cores is never reserved, and runs the disk threads of the nodes that hold a
//! reservation. A reservation is a name in the abstract socket namespace, so it is exclusive among all local nodes and
//! ends with its process. A node that is not busy holds none.
//!
//! On those cores a log sync would wait several times for the time slice of a checkpoint to end. A thread with a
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
/// The fractions of a core at which a reservation begins and ends.
const MIN_RESERVING_UTILIZATION: f64 = 0.6;
const MIN_KEEPING_UTILIZATION: f64 = 0.3;
/// A reservation ends after this many consecutive polls with a low utilization.
const IDLE_POLL_COUNT: u32 = 6;
/// The shortest that Linux allows.
const LOG_TIME_SLICE: Duration = Duration::from_micros(100);
const LOG_THREAD: &str = "log-sync";
const SHARED_CORE_THREADS: [&str; 5] = [LOG_THREAD, "log-maintenance", "checkpoint", "compaction", "heap"];

struct Reservation {
    core: usize,
    _socket: UnixDatagram,
}

/// Returns the allowed cores, and the number of them that can be reserved.
fn list_cores() -> io::Result<(Vec<usize>, usize)> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let reservable_count = cores.len() - cores.len().div_ceil(4).max(2).min(cores.len());
    Ok((cores, reservable_count))
}

/// Returns true if each of `node_count` nodes that this process starts can reserve a core.
pub fn has_core_per_node(node_count: usize) -> bool {
    node_count > 1 && list_cores().is_ok_and(|(_, reservable_count)| node_count <= reservable_count)
}

pub fn start_affinity_manager(shard_count: u8) -> io::Result<()> {
    let (cores, reservable_count) = list_cores()?;
    thread::Builder::new()
        .name("affinity".into())
        .spawn(move || manage_affinity(&cores, reservable_count, shard_count))
        .map(drop)
}

fn manage_affinity(cores: &[usize], reservable_count: usize, shard_count: u8) {
    let (reservable_cores, shared_cores) = cores.split_at(reservable_count);
    let (mut reservation, mut last_cpu_seconds, mut idle_poll_count) = (None, 0.0, 0);
    loop {
        thread::sleep(POLL_INTERVAL);
        let cpu_seconds = get_process_cpu_seconds();
        let utilization = (cpu_seconds - last_cpu_seconds) / POLL_INTERVAL.as_secs_f64() / f64::from(shard_count);
        last_cpu_seconds = cpu_seconds;
        idle_poll_count =
            if utilization < MIN_KEEPING_UTILIZATION { IDLE_POLL_COUNT.min(idle_poll_count + 1) } else { 0 };
        if reservation.is_none() && utilization >= MIN_RESERVING_UTILIZATION {
            reservation =
                (0..shard_count).map(|_| reserve_core("vatline-core", reservable_cores)).collect::<Option<Vec<_>>>();
        }
        // It is repeated, because a thread that the protocol thread starts inherits its core.
        let result = if reservation.take_if(|_| idle_poll_count == IDLE_POLL_COUNT).is_some() {
            schedule_threads(Duration::ZERO, |_| cores)
        } else if let Some(reservations) = &reservation {
            let find_reservation = |name: &str| match name {
                "protocol" if shard_count == 1 => reservations.first(),
                _ => reservations.get(name.strip_prefix("shard-")?.parse::<usize>().ok()?),
            };
            schedule_threads(LOG_TIME_SLICE, |name| match find_reservation(name) {
                Some(Reservation { core, .. }) => std::slice::from_ref(core),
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

#[allow(unsafe_code)]
pub fn create_experiment() -> impl FnMut() + Send + 'static {
    use vatline_server::experiment::Switch;
    let (cores, _) = list_cores().unwrap();
    let mut previous = [0; 3];
    move || {
        let values @ [slices, pin, idle] = [Switch::Slices, Switch::Pin, Switch::Idle].map(Switch::get_value);
        if std::mem::replace(&mut previous, values) == values {
            return;
        }
        let threads: Vec<_> = fs::read_dir("/proc/self/task")
            .unwrap()
            .flatten()
            .filter_map(|entry| {
                let id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
                Some((id, fs::read_to_string(entry.path().join("comm")).ok()?.trim_end().to_owned()))
            })
            .collect();
        let shard_count = threads.iter().filter(|(_, name)| name.starts_with("shard-")).count();
        for (id, name) in &threads {
            let shard_index = name.strip_prefix("shard-").and_then(|index| index.parse::<usize>().ok());
            let mut set = CpuSet::new();
            let allowed = match (shard_index, &name[..]) {
                _ if pin == 0 || shard_count == 0 || shard_count + 2 > cores.len() => &cores[..],
                (Some(index), _) => &cores[cores.len() - 1 - index..][..1],
                (_, "protocol") => &cores[cores.len() - 1 - shard_count..][..1],
                _ => &cores[..cores.len() - 1 - shard_count],
            };
            allowed.iter().for_each(|&core| set.set(core));
            let _ = sched_setaffinity(Some(*id), &set);
            if ["checkpoint", "compaction", "heap"].contains(&&name[..]) {
                let parameters = libc::sched_param { sched_priority: 0 };
                let policy = if idle > 0 { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
                unsafe { libc::sched_setscheduler(id.as_raw_pid(), policy, &raw const parameters) };
            }
            let slice_us = match &name[..] {
                _ if slices == 0 => 0,
                "log-sync" => 100,
                "protocol" if shard_count > 0 => 200,
                "protocol" => slices,
                _ if shard_index.is_some() => slices,
                _ => 0,
            };
            let _ = set_time_slice(*id, Duration::from_micros(slice_us));
        }
    }
}
