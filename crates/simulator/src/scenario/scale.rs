use super::Statistics;
use crate::checker::Violation;
pub struct ScaleOptions;
impl ScaleOptions {
    pub fn new(_: u32) -> Self {
        Self
    }
}
pub fn run_scale_scenario(_: u64, _: ScaleOptions) -> Result<Statistics, Violation> {
    todo!()
}
