//! The cores that the process may use, and their times in `/proc/stat`.

use vatline_model::admin::hardware_probe::CoreTimes;

/// Lets the calling thread run on all cores of the process, although a pinned thread has started it. Returns those cores.
#[cfg(target_os = "linux")]
pub fn unpin_thread() -> Vec<usize> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let cores = sched_getaffinity(Some(rustix::process::getpid()));
    let cores = cores.and_then(|cores| sched_setaffinity(None, &cores).map(|()| cores));
    cores.map_or(Vec::new(), |cores| (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect())
}

#[cfg(not(target_os = "linux"))]
pub fn unpin_thread() -> Vec<usize> {
    Vec::new()
}

/// The columns of `/proc/stat`, summed over some cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CoreCounters([u64; 8]);

impl CoreCounters {
    pub fn read(cores: &[usize]) -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?, cores)
    }

    fn parse(text: &str, cores: &[usize]) -> Option<Self> {
        let mut totals = None;
        for mut fields in text.lines().map(str::split_whitespace) {
            let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| cores.contains(&core)) {
                for total in totals.get_or_insert([0; 8]) {
                    *total += fields.next()?.parse::<u64>().ok()?;
                }
            }
        }
        totals.map(Self)
    }

    pub fn subtract(self, earlier: Self) -> CoreTimes {
        // The kernel documents that the count of `iowait` can decrease.
        let [user, nice, system, idle, disk_wait, interrupts, soft_interrupts, steal] =
            std::array::from_fn(|index| self.0[index].saturating_sub(earlier.0[index]));
        CoreTimes { user: user + nice, kernel: system + interrupts + soft_interrupts, disk_wait, idle, steal }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_given_cores_count() {
        let text = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\ncpu1 9 9 9 9 9 9 9 9 0 0\ncpu10 1 1 1 1 1 1 1 1 0 0\nctxt 5\n";
        let times = CoreCounters::parse(text, &[0, 10]).unwrap().subtract(CoreCounters([1; 8]));
        assert_eq!(times, CoreTimes { user: 3, kernel: 16, disk_wait: 5, idle: 4, steal: 8 });
        assert_eq!(CoreCounters::parse(text, &[2]), None);
    }
}
