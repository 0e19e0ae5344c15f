// Numbers, durations and times as text. A missing value is a dash.

const MISSING = "–";
const [INTEGER, ONE_DECIMAL, TWO_DECIMALS] = [0, 1, 2].map(
  (maximumFractionDigits) => new Intl.NumberFormat("en", { maximumFractionDigits }),
);
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | null | undefined} value */
export function formatNumber(value) {
  return value == null ? MISSING : (value < 10 ? TWO_DECIMALS : value < 100 ? ONE_DECIMAL : INTEGER).format(value);
}

/** @param {number} value */
export function formatCompactNumber(value) {
  return COMPACT.format(value);
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number | null | undefined} fraction */
export function formatPercentage(fraction) {
  return fraction == null ? MISSING : `${INTEGER.format(fraction * 100)}%`;
}

/** @param {number | null | undefined} value @param {[string, number][]} units in ascending order of size */
function formatQuantity(value, units) {
  if (value == null) return MISSING;
  const [name, size] = units.findLast(([, size]) => value >= size) ?? units[0];
  return `${formatNumber(value / size)} ${name}`;
}

/** @param {number | null | undefined} durationMs */
export function formatDuration(durationMs) {
  return formatQuantity(durationMs, [
    ["ms", 1],
    ["s", 1e3],
    ["min", 6e4],
    ["h", 3.6e6],
    ["d", 8.64e7],
  ]);
}

/** @param {number | null | undefined} byteCount */
export function formatBytes(byteCount) {
  return formatQuantity(byteCount, [
    ["B", 1],
    ["KiB", 2 ** 10],
    ["MiB", 2 ** 20],
    ["GiB", 2 ** 30],
  ]);
}

/** Returns the time of day in UTC, as the logs have it. @param {number} timeMs */
export function formatTime(timeMs) {
  return new Date(timeMs).toISOString().slice(11, 19);
}

/** @param {number} timeMs */
export function formatDateTime(timeMs) {
  return new Date(timeMs).toISOString().replace("T", " ").replace("Z", "");
}
