//! The SVG plot of latency and commit rate over time.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::{coord::Shift, prelude::*};

use crate::{
    Report,
    report::{IntervalFigures, Measurement, format_number},
    statistics::INFINITE_MS,
};

const COLORS: [RGBColor; 5] = [
    RGBColor(213, 94, 0),
    RGBColor(230, 159, 0),
    RGBColor(0, 114, 178),
    RGBColor(204, 121, 167),
    RGBColor(0, 158, 115),
];
const MIN_PLOTTED_VALUE: f64 = 0.1;

impl Report {
    /// Plots each interval's p99, maximum and commit rate. An infinite latency is drawn at the top edge.
    pub fn write_plot(&self, path: &Path) -> Result<()> {
        let measurement = &self.measurement;
        let mut svg = String::new();
        {
            let area = SVGBackend::with_string(&mut svg, (1100, 840)).into_drawing_area();
            area.fill(&WHITE)?;
            let panels = area.split_evenly((3, 1));
            let intervals_per_second = 1000.0 / measurement.interval_ms as f64;
            draw_panel(&panels[0], measurement, "p99 latency (ms)", |figures| figures.latency_ms.p99)?;
            draw_panel(&panels[1], measurement, "maximum latency (ms)", |figures| figures.latency_ms.max)?;
            draw_panel(&panels[2], measurement, "commits per second", |figures| {
                Some((figures.commit_count as f64 * intervals_per_second).max(1.0))
            })?;
            area.present()?;
        }
        std::fs::write(path, svg).with_context(|| format!("cannot write the plot to {}", path.display()))
    }
}

fn draw_panel(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    measurement: &Measurement,
    title: &str,
    get_value: impl Fn(&IntervalFigures) -> Option<f64>,
) -> Result<()> {
    let all_figures = measurement.timeline.iter().flat_map(|interval| interval.kinds.values());
    let values = all_figures.filter_map(&get_value).filter(|&value| value != INFINITE_MS);
    let bottom = values.clone().fold(1.0, f64::min).max(MIN_PLOTTED_VALUE);
    let top = values.fold(5.0, f64::max) * 2.0;
    let mut chart = ChartBuilder::on(area)
        .margin(12)
        .margin_right(24)
        .x_label_area_size(32)
        .y_label_area_size(64)
        .build_cartesian_2d(0.0..measurement.duration_seconds, (bottom..top).log_scale())?;
    let format_label = |value: &f64| format_number(Some(*value));
    chart
        .configure_mesh()
        .max_light_lines(0)
        .x_desc("seconds")
        .y_desc(title)
        .y_label_formatter(&format_label)
        .draw()?;
    let kinds = measurement.latency_ms.iter().filter(|(_, latency)| latency.count > 0);
    for ((&kind, _), color) in kinds.zip(COLORS.into_iter().cycle()) {
        let points = measurement.timeline.iter().filter_map(|interval| {
            Some((interval.offset_ms as f64 / 1000.0, get_value(interval.kinds.get(kind)?)?.clamp(bottom, top)))
        });
        let series = chart.draw_series(LineSeries::new(points, color))?;
        series.label(kind).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color.stroke_width(2)));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}
