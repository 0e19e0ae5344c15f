//! The workload of the application in `applications/contention`, whose shape a seed can draw.

use std::time::Duration;

use anyhow::Result;
use vatline_client::TimelineId;

use super::{
    data_set::DataSet,
    generator::{Generator, Segment},
    history::{Operation, Record},
    phases::Workload,
    shape::Shape,
    verification::verify_history,
};
use crate::{
    schedule::{Request, ScheduleRunner},
    violations::Violations,
};

pub struct ShopWorkload<'a> {
    shape: &'a Shape,
    data_set: DataSet<'a>,
    generator: Generator<'a>,
}

impl<'a> ShopWorkload<'a> {
    pub fn create(runner: &mut dyn ScheduleRunner, shape: &'a Shape, seed: u64) -> Result<Self> {
        Ok(Self { shape, data_set: DataSet::create(runner, shape)?, generator: Generator::new(shape, seed) })
    }
}

impl Workload for ShopWorkload<'_> {
    fn draw_operations(&mut self, segment: &Segment) -> Vec<(Duration, Operation)> {
        self.generator.draw_operations(segment)
    }

    fn create_request(&self, operation: &Operation) -> Request {
        self.data_set.create_request(operation)
    }

    fn get_hot_timeline(&self) -> TimelineId {
        self.data_set.products[0].reference.timeline
    }

    fn verify_records(&self, runner: &mut dyn ScheduleRunner, records: &[Record]) -> Result<Violations> {
        Ok(verify_history(self.shape, records, &self.data_set.read_state(runner)?))
    }
}
