//! Peak traffic on one hot cell, on many small machines, with one fault.
//!
//! It is the cross-timeline part of `vatline bench furlong`. By default its one-timeline writes are left out except in
//! the hot timeline, because they spread over all nodes and would only make the run slower.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{NodeId, TimelineId, client::ResponseBody};

use super::peak_fault::{FaultInjector, PeakFault};
use crate::{
    Simulation,
    checker::Violation,
    clients::TaskId,
    cluster::{ClusterOptions, Host, Processor, ProcessorCosts, Usage},
    workload::{Field, ObjectAddress, Step},
};

const HOT_CELL: Field = Field { object: ObjectAddress { timeline: TimelineId(7), index: 0 }, index: 0 };
const INTERVAL: Duration = Duration::from_millis(250);
/// The requests of this first period are not in the summary.
const WARMUP_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct PeakOptions {
    /// Run the peak scenario with this many nodes instead.
    #[arg(long = "peak", value_name = "NODE_COUNT", required = false)]
    pub node_count: u32,
    /// Purchases per second that use the hot cell.
    #[arg(long, default_value_t = 1200)]
    pub hot_rate: u32,
    /// Purchases per second that do not.
    #[arg(long, default_value_t = 2800)]
    pub cold_rate: u32,
    /// Queries per second, and also other turns of the hot timeline per second.
    #[arg(long, default_value_t = 500)]
    pub extra_rate: u32,
    #[arg(long, default_value_t = 4)]
    pub seconds: u32,
    /// A fault that begins after 2 s.
    #[arg(long)]
    pub fault: Option<PeakFault>,
    /// By default the fault lasts to the end.
    #[arg(long)]
    pub fault_seconds: Option<u32>,
    /// Each node applies the start and the end of a partition up to this much later.
    #[arg(long, default_value_t = 0)]
    pub spread_seconds: u32,
    /// One-timeline writes per second in the other timelines.
    #[arg(long, default_value_t = 0)]
    pub single_rate: u32,
    /// Simulate packets instead of whole frames, and lose this percentage of them.
    #[arg(long)]
    pub packet_loss_percent: Option<f64>,
    /// Simulate packets instead of whole frames, and delay those of the last node.
    #[arg(long)]
    pub slow_node_delay_ms: Option<u64>,
    /// The hypervisor withholds the processor of the last node for this percentage of its busy time.
    #[arg(long, default_value_t = 0)]
    pub steal_percent: u16,
    /// The vats of each shard. The default is 1.
    #[arg(long)]
    pub vats_per_shard: Option<u32>,
    /// Give each node a core of a large machine that is this many times slower, instead of a small machine.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub core_slowdown: Option<u32>,
    /// Added to each log sync.
    #[arg(long, default_value_t = 0)]
    pub sync_delay_ms: u64,
    /// Clients repeat no refused request.
    #[arg(long)]
    pub abandon_refused: bool,
    /// Clients have the timeouts of the Rust client, instead of random ones.
    #[arg(long = "real-client-timeouts")]
    pub has_real_client_timeouts: bool,
    /// The shards of each node. The default is 1.
    #[arg(long)]
    pub shard_count: Option<u8>,
    /// The mean round trip between any two nodes, instead of that of one data centre.
    #[arg(long)]
    pub round_trip_ms: Option<u64>,
    /// Multiplies all rates in a burst that begins after 2 s.
    #[arg(long, requires = "burst_seconds")]
    pub burst_factor: Option<u32>,
    #[arg(long, default_value_t = 0)]
    pub burst_seconds: u32,
}

impl PeakOptions {
    pub const FAULT_OFFSET: Duration = Duration::from_secs(2);

    fn get_rate_factor(&self, offset: Duration) -> u32 {
        let burst = Self::FAULT_OFFSET..Self::FAULT_OFFSET + Duration::from_secs(self.burst_seconds.into());
        self.burst_factor.filter(|_| burst.contains(&offset)).unwrap_or(1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestKind {
    HotPurchase,
    ColdPurchase,
    Query,
    HotTimelineTurn,
    Single,
}

#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub kind: RequestKind,
    /// From the start of the traffic to the request's submission.
    pub offset: Duration,
    /// `Duration::MAX` without a final answer.
    pub latency: Duration,
    pub is_successful: bool,
}

pub struct PeakRun {
    pub simulation: Simulation,
    pub samples: Vec<Sample>,
    /// For each interval, what the busiest nodes did.
    busiest_nodes: Vec<Vec<(NodeId, Usage)>>,
    hot_leader: NodeId,
}

pub fn run_peak_scenario(seed: u64, options: &PeakOptions) -> Result<PeakRun, Violation> {
    let mut cluster_options = ClusterOptions::new(options.node_count);
    options
        .round_trip_ms
        .inspect(|&round_trip_ms| cluster_options.network_latency = Duration::from_millis(round_trip_ms) / 2);
    cluster_options.shard_count = options.shard_count.unwrap_or(cluster_options.shard_count);
    let vat_count = options.node_count * u32::from(cluster_options.shard_count) * options.vats_per_shard.unwrap_or(1);
    let mut simulation = Simulation::new(seed, cluster_options);
    simulation.deploy(vat_count)?;
    simulation.run_for(Duration::from_secs(1))?;
    let timelines = simulation.generator.list_all_timelines();
    timelines.iter().try_for_each(|&timeline| simulation.find_leader(timeline).map(drop))?;
    let hot_leader = simulation.find_leader(HOT_CELL.object.timeline)?;
    simulation.clients.leader_search_interval = Duration::from_millis(10);
    simulation.clients.are_nodes_pinged = true;
    if options.has_real_client_timeouts {
        simulation.clients.use_real_timeouts();
    }
    let start = simulation.time();
    for node in simulation.cluster.list_nodes() {
        let machine = simulation.cluster.get_machine(node);
        machine.sync_delay = Duration::from_millis(options.sync_delay_ms);
        let processor = machine.processor.insert(Processor::new(simulation.rng.random(), start));
        processor.costs = options.core_slowdown.map_or(processor.costs, ProcessorCosts::for_large_machine);
    }
    if options.steal_percent > 0 {
        simulation.cluster.set_steal_time(NodeId(options.node_count), options.steal_percent);
    }
    simulation.cluster.are_requests_pipelined = options.core_slowdown.is_some();
    simulation.clients.abandon_probability = options.abandon_refused.into();
    simulation.clients.are_refused_queries_abandoned = options.abandon_refused;
    if let Some(percent) = options.packet_loss_percent {
        simulation.cluster.packets.get_or_insert_default().loss_probability = percent.clamp(0.0, 100.0) / 100.0;
    }
    if let Some(delay) = options.slow_node_delay_ms.map(Duration::from_millis) {
        simulation.cluster.packets.get_or_insert_default().delays.insert(Host::Node(NodeId(options.node_count)), delay);
    }

    let (mut tasks, mut busiest_nodes, mut injector) = (Vec::new(), Vec::new(), None);
    let from_seconds = |seconds: u32| Duration::from_secs(seconds.into());
    while simulation.time() < start + from_seconds(options.seconds) {
        if let Some((fault, age)) = options.fault.zip(simulation.time().checked_sub(start + PeakOptions::FAULT_OFFSET))
        {
            let (hot, max_delay) = ((HOT_CELL.object.timeline, hot_leader), from_seconds(options.spread_seconds));
            let injector = injector.get_or_insert_with(|| FaultInjector::new(&mut simulation, fault, hot, max_delay));
            injector.update_cluster(&mut simulation, age, options.fault_seconds.map(from_seconds));
        }
        let rate_factor = options.get_rate_factor(simulation.time() - start);
        submit_traffic(&mut simulation, options, rate_factor, &timelines, &mut tasks);
        simulation.run_for(INTERVAL)?;
        busiest_nodes.push(take_highest_usage(&mut simulation));
    }
    simulation.run_until(Duration::from_secs(2), |simulation| simulation.clients.pending_task_count() == 0)?;
    let create_sample = |&(kind, task): &(RequestKind, TaskId)| {
        let task = simulation.clients.get_task(task);
        let answered_at = task.result.as_ref().map(|(time, _)| *time).into_iter().chain(task.unavailable_at).min();
        Sample {
            kind,
            offset: task.submitted_at - start,
            latency: answered_at.map_or(Duration::MAX, |time| time - task.submitted_at),
            is_successful: task.unavailable_at.is_none()
                && matches!(task.result, Some((_, ResponseBody::Committed { .. } | ResponseBody::QueryResult(_)))),
        }
    };
    Ok(PeakRun { samples: tasks.iter().map(create_sample).collect(), simulation, busiest_nodes, hot_leader })
}

/// Submits the requests of the next interval.
fn submit_traffic(
    simulation: &mut Simulation,
    options: &PeakOptions,
    rate_factor: u32,
    timelines: &[TimelineId],
    tasks: &mut Vec<(RequestKind, TaskId)>,
) {
    let purchase_rate = options.hot_rate + options.cold_rate;
    let count_requests = |rate: u32| (INTERVAL * rate * rate_factor).as_secs();
    let Simulation { rng, generator, clients, cluster, .. } = simulation;
    for index in 0..count_requests(purchase_rate) {
        let is_hot = rng.random_ratio(options.hot_rate, purchase_rate);
        let field_count = rng.random_range(1..=4) + usize::from(!is_hot);
        let mut fields: Vec<_> = std::iter::repeat_with(|| {
            let object = ObjectAddress { timeline: *timelines.choose(rng).expect("a vat exists"), index: rng.random() };
            Field { object, index: rng.random() }
        })
        .filter(|field| field.object.timeline != HOT_CELL.object.timeline)
        .take(field_count)
        .collect();
        fields.extend(is_hot.then_some(HOT_CELL));
        let (root, time) = (fields[0].object.timeline, cluster.time() + rng.random_range(Duration::ZERO..INTERVAL));
        let purchase = generator.create_program(fields.iter().copied().map(Step::Append).collect());
        let kind = if is_hot { RequestKind::HotPurchase } else { RequestKind::ColdPurchase };
        tasks.push((kind, clients.submit_call(cluster, time, root, &purchase)));
        if index < count_requests(options.extra_rate) {
            let query = generator.create_program(fields.into_iter().map(Step::Read).collect());
            let time = time + rng.random_range(Duration::ZERO..Duration::from_millis(10));
            tasks.push((RequestKind::Query, clients.submit_query(cluster, time, root, &query)));
        }
    }
    for index in 0..count_requests(options.extra_rate) + count_requests(options.single_rate) {
        let (kind, timeline) = match index < count_requests(options.extra_rate) {
            true => (RequestKind::HotTimelineTurn, HOT_CELL.object.timeline),
            false => (RequestKind::Single, *timelines.choose(rng).expect("a vat exists")),
        };
        let object = ObjectAddress { timeline, index: rng.random_range(1..=u8::MAX) };
        let turn = generator.create_program(vec![Step::Append(Field { object, index: 0 })]);
        let time = cluster.time() + rng.random_range(Duration::ZERO..INTERVAL);
        tasks.push((kind, clients.submit_call(cluster, time, object.timeline, &turn)));
    }
}

/// Resets the usage of every node.
fn take_highest_usage(simulation: &mut Simulation) -> Vec<(NodeId, Usage)> {
    let cluster = &mut simulation.cluster;
    let mut usages: Vec<_> = cluster
        .list_nodes()
        .filter_map(|node| Some((node, std::mem::take(&mut cluster.get_machine(node).processor.as_mut()?.usage))))
        .collect();
    usages.sort_by_key(|(_, usage)| std::cmp::Reverse(usage.busy_time));
    usages.truncate(3);
    usages
}

impl PeakRun {
    /// Returns a percentile of the latencies of the samples that are `is_selected`, or zero without any.
    pub fn get_latency(&self, percent: usize, is_selected: impl Fn(&Sample) -> bool) -> Duration {
        let mut latencies: Vec<_> =
            self.samples.iter().filter(|sample| is_selected(sample)).map(|sample| sample.latency).collect();
        latencies.sort_unstable();
        latencies.get((latencies.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
    }

    /// Returns how many of the requests of `kind` have succeeded, by the second of their submission.
    pub fn count_successes(&self, kind: RequestKind) -> Vec<usize> {
        let mut counts = vec![0; (INTERVAL * self.busiest_nodes.len() as u32).as_secs() as usize];
        for sample in self.samples.iter().filter(|sample| sample.kind == kind && sample.is_successful) {
            counts.get_mut(sample.offset.as_secs() as usize).into_iter().for_each(|count| *count += 1);
        }
        counts
    }

    fn write_latencies(&self, formatter: &mut fmt::Formatter<'_>, offsets: std::ops::Range<Duration>) -> fmt::Result {
        let mut failure_counts = BTreeMap::new();
        for sample in self.samples.iter().filter(|sample| offsets.contains(&sample.offset)) {
            *failure_counts.entry(sample.kind).or_insert(0) += u32::from(!sample.is_successful);
        }
        for (kind, failure_count) in failure_counts {
            let is_selected = |sample: &Sample| sample.kind == kind && offsets.contains(&sample.offset);
            let [median, tail] = [50, 99].map(|percent| self.get_latency(percent, is_selected).as_millis().min(9999));
            write!(formatter, " {median:>4}/{tail:<4} {failure_count:<3}")?;
        }
        Ok(())
    }
}

impl fmt::Display for PeakRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "offset; p50/p99 ms and failures of hot purchases, cold purchases, queries, other turns of the hot \
             timeline and other one-timeline writes; node:utilization:frames in/out per second of the busiest nodes. \
             hot_leader={}",
            self.hot_leader
        )?;
        let scale_to_second = |count: u64| count * 1000 / INTERVAL.as_millis() as u64;
        for (index, nodes) in (0..).zip(&self.busiest_nodes) {
            write!(formatter, "{:>6.2}", (INTERVAL * index).as_secs_f64())?;
            self.write_latencies(formatter, INTERVAL * index..INTERVAL * (index + 1))?;
            for (node, Usage { busy_time, received_count, sent_count }) in nodes {
                let percent = 100.0 * busy_time.div_duration_f64(INTERVAL);
                write!(
                    formatter,
                    " {node}:{percent:.0}%:{}/{}",
                    scale_to_second(*received_count),
                    scale_to_second(*sent_count)
                )?;
            }
            writeln!(formatter)?;
        }
        write!(formatter, "{:>6}", "all")?;
        self.write_latencies(formatter, WARMUP_TIME..Duration::MAX)?;
        let is_purchase = |sample: &Sample| matches!(sample.kind, RequestKind::HotPurchase | RequestKind::ColdPurchase);
        write!(formatter, " max_purchase_latency={:.2?}", self.get_latency(100, is_purchase))?;
        if let Some(packets) = &self.simulation.cluster.packets {
            write!(
                formatter,
                " data_packets={} transport_packets={}",
                packets.data_packet_count, packets.transport_packet_count
            )?;
        }
        writeln!(formatter)?;
        for kind in BTreeSet::from_iter(self.samples.iter().map(|sample| sample.kind)) {
            writeln!(formatter, "{kind:?} successes by second: {:?}", self.count_successes(kind))?;
        }
        Ok(())
    }
}
