// The table of the servers with the longest prefill and time per token.
import { createEmptyState, createTable } from "./components.js";
import { getElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatServerURL } from "./format.js";

const MAX_ROW_COUNT = 4;

/** A time is 0 without samples. */
export const formatSample = (milliseconds) => (milliseconds > 0 ? formatDuration(milliseconds) : "–");

export function computeMedian(values) {
  const sorted = Float64Array.from(values.filter((value) => value > 0)).sort();
  return sorted[(sorted.length - 1) >> 1] ?? 0;
}

/** Ranks each server by the larger of its two ratios to the median server. */
export function renderSlowServers(table) {
  const median = { prefill: computeMedian(table.prefill_ms), interval: computeMedian(table.token_interval_ms) };
  const rows = table.url.flatMap((url, index) => {
    const prefill = table.prefill_ms[index], interval = table.token_interval_ms[index];
    const ratio = Math.max(prefill / median.prefill || 0, interval / median.interval || 0);
    const busyCount = formatCount(table.short[index] + table.long[index]);
    if (ratio === 0) return [];
    return [{ name: formatServerURL(url), state: table.state[index], busyCount, prefill, interval, ratio }];
  }).sort((left, right) => right.ratio - left.ratio).slice(0, MAX_ROW_COUNT);
  const container = getElement("slow-servers");
  renderChildren(container, rows.length === 0 ? createEmptyState("No server has generated yet.") : createTable([
    { title: "Server", renderCell: (row) => row.name },
    { title: "State", renderCell: (row) => row.state },
    { title: "Busy slots", isRightAligned: true, renderCell: (row) => row.busyCount },
    { title: "Prefill", isRightAligned: true, renderCell: (row) => formatSample(row.prefill) },
    { title: "Time per token", isRightAligned: true, renderCell: (row) => formatSample(row.interval) },
  ], [...rows, { name: "Median of all servers", ...median }]));
}
