// Line charts over time. The legend shows the latest values, or those under the pointer.

/** @import { HistoryPoint } from "./types.js" */
import { h, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { renderLegend } from "./widgets.js";

/**
 * @typedef {{ label: string, color: string, getValue: (point: HistoryPoint) => number | null }} Series
 * @typedef {{ title: string, series: Series[], formatValue: (value: number) => string }} Chart
 */

const WIDTH = 560;
const HEIGHT = 160;
const PLOT = { left: 50, right: WIDTH - 4, top: 8, bottom: HEIGHT - 22 };
const MIN_SPAN_MS = 60_000;
const GRID_STEP_COUNT = 4;

/** The time under the pointer, by the title of the chart. @type {Map<string, number>} */
const pointerTimes = new Map();

/** Returns the smallest number of 1, 2 or 5 times a power of 10 that is at least `value`. @param {number} value */
function roundStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) ?? 10);
}

/** @param {Chart} chart @param {HistoryPoint[]} history */
export function renderChart(chart, history) {
  return h("section.card.chart", {}, renderChartContent(chart, history));
}

/** @param {Chart} chart @param {HistoryPoint[]} history @returns {import("./dom.js").Content} */
function renderChartContent(chart, history) {
  const { title, series, formatValue } = chart;
  const endTime = history.at(-1)?.time_ms ?? Date.now();
  const spanMs = Math.max(MIN_SPAN_MS, endTime - (history[0]?.time_ms ?? endTime));
  const maxValue = Math.max(1, ...series.flatMap(({ getValue }) => history.map((point) => getValue(point) ?? 0)));
  const step = roundStep(maxValue / GRID_STEP_COUNT);
  const stepCount = Math.ceil(maxValue / step);
  /** @param {number} time */
  const getX = (time) => PLOT.right - ((endTime - time) / spanMs) * (PLOT.right - PLOT.left);
  /** @param {number} value */
  const getY = (value) => PLOT.bottom - (value / (step * stepCount)) * (PLOT.bottom - PLOT.top);

  const grid = Array.from({ length: stepCount + 1 }, (_, index) => {
    const y = getY(index * step);
    const label = h(
      "text",
      { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" },
      index === 0 ? "0" : formatValue(index * step),
    );
    return [h("line.grid", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }), label];
  });
  const times = ["start", "middle", "end"].map((anchor, index) => {
    const time = endTime - spanMs * (1 - index / 2);
    return h("text", { x: getX(time), y: HEIGHT - 4, "text-anchor": anchor }, formatTime(time));
  });
  const lines = series.map(({ color, getValue }) => {
    const commands = history.map((point, index) => {
      const value = getValue(point);
      const isContinued = index > 0 && getValue(history[index - 1]) !== null;
      // `h0` makes a point without neighbors visible.
      return value === null
        ? ""
        : `${isContinued ? "L" : "M"}${getX(point.time_ms).toFixed(1)} ${getY(value).toFixed(1)}h0`;
    });
    return h(`path.${color}`, { d: commands.join("") });
  });

  const pointerTime = pointerTimes.get(title);
  /** @param {HistoryPoint} point */
  const getDistance = (point) => Math.abs(point.time_ms - (pointerTime ?? endTime));
  const selected = history.toSorted((first, second) => getDistance(first) - getDistance(second)).at(0);
  const cursorX = selected && pointerTime !== undefined && getX(selected.time_ms);
  const legend = series.map(({ label, color, getValue }) => {
    const value = selected && getValue(selected);
    return /** @type {[string, import("./dom.js").Content]} */ ([
      color,
      [label, h("b", {}, value == null ? "–" : formatValue(value))],
    ]);
  });

  /** @param {PointerEvent & { currentTarget: SVGElement }} event */
  const handlePointer = ({ type, clientX, currentTarget }) => {
    const bounds = currentTarget.getBoundingClientRect();
    const x = ((clientX - bounds.left) / bounds.width) * WIDTH;
    if (type === "pointerleave") pointerTimes.delete(title);
    else pointerTimes.set(title, endTime - ((PLOT.right - x) / (PLOT.right - PLOT.left)) * spanMs);
    if (currentTarget.parentElement) updateChildren(currentTarget.parentElement, renderChartContent(chart, history));
  };
  return [
    h(
      "header",
      {},
      h("h2", {}, title),
      h("div.aside", {}, selected && pointerTime !== undefined && formatTime(selected.time_ms)),
    ),
    renderLegend(legend),
    h(
      "svg",
      {
        viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
        role: "img",
        "aria-label": title,
        onpointermove: handlePointer,
        onpointerleave: handlePointer,
      },
      h("g", {}, grid, times),
      lines.toReversed(),
      typeof cursorX === "number" && h("line.cursor", { x1: cursorX, x2: cursorX, y1: PLOT.top, y2: PLOT.bottom }),
    ),
  ];
}
