//! Runtime switches for prototypes. `VATLINE_VARIANTS` lists variants, separated by `;`, each with `name=value` pairs separated
//! by `,`. All processes select one by the wall clock, for 2.5 s. `VATLINE_SWITCH_FILE` instead names a file with the pairs.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, SystemTime},
};

macro_rules! define_switches {
    ($($name:ident)*) => {
        #[derive(Clone, Copy)]
        pub enum Switch { $($name),* }
        const NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}

define_switches! {
    ShardPauseUs NetPauseUs ClientIntervalUs NoClientPacing Datagrams LateSync CallsFirst SyncEndsPause Slices Pin Idle
    NoLargeReuse FlushUs NoHalfLog SyncGapUs SoftPacing
}

static VALUES: [AtomicU64; NAMES.len()] = [const { AtomicU64::new(0) }; NAMES.len()];
/// The client's sampled round trips: their microseconds and their number.
pub static ROUND_TRIPS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

impl Switch {
    #[inline]
    pub fn get_value(self) -> u64 {
        VALUES[self as usize].load(Ordering::Relaxed)
    }

    #[inline]
    pub fn is_enabled(self) -> bool {
        self.get_value() != 0
    }

    /// A switch holds its microseconds, plus 1.
    pub fn get_duration(self) -> Option<Duration> {
        self.get_value().checked_sub(1).map(Duration::from_micros)
    }
}

fn apply_switches(text: &str) {
    let pairs: Vec<_> = text.split([' ', ',', '\n']).filter_map(|pair| pair.split_once('=')).collect();
    for (name, value) in NAMES.iter().zip(&VALUES) {
        let new_value = pairs.iter().find(|pair| pair.0 == *name).and_then(|pair| pair.1.parse().ok()).unwrap_or(0);
        if value.load(Ordering::Relaxed) != new_value {
            value.store(new_value, Ordering::Relaxed);
        }
    }
}

pub fn start_switch_reader(mut handle_change: impl FnMut() + Send + 'static) {
    let (path, variants) = (std::env::var_os("VATLINE_SWITCH_FILE"), std::env::var("VATLINE_VARIANTS").ok());
    if path.is_none() && variants.is_none() {
        return;
    }
    let mut previous = String::new();
    let run = move || loop {
        let text = match (&path, &variants) {
            (Some(path), _) => std::fs::read_to_string(path).unwrap_or_default(),
            (_, variants) => {
                let variants: Vec<_> = variants.as_deref().unwrap_or_default().split(';').collect();
                let (slot, count) =
                    (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as usize / 2500, variants.len());
                let mut order: Vec<_> = (0..count).collect();
                order.sort_by_key(|index| {
                    ((slot / count * 64 + index) as u64).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15)
                });
                format!("{} slot={slot}", variants[order[slot % count]])
            }
        };
        if text != previous {
            let [time_us, count] = ROUND_TRIPS.each_ref().map(|total| total.swap(0, Ordering::Relaxed));
            if count > 0 && path.is_some() {
                use std::io::Write;
                let log = format!("{}.client", path.as_ref().unwrap().display());
                let _ = writeln!(
                    std::fs::File::options().append(true).create(true).open(log).unwrap(),
                    "{time_us} {count} {previous}"
                );
            } else if count > 0 {
                eprintln!("client_round_trip {time_us} {count} {previous}");
            }
            apply_switches(&text);
            handle_change();
            previous = text;
        }
        std::thread::sleep(Duration::from_millis(40));
    };
    std::thread::Builder::new().name("switches".into()).spawn(run).expect("cannot start the switch reader");
}
