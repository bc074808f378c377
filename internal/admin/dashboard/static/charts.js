// Defines the page's four time charts.
import { getElement, readRadioValue } from "./dom.js";
import { formatDuration, formatRate } from "./format.js";
import { buildLinearScale, buildLogarithmicScale } from "./scale.js";
import { TimeChart } from "./time_chart.js";

let metric, quantile;

function createChart(id, labels, getValue, options = { buildScale: buildLinearScale, formatValue: formatRate, isFilled: true }) {
  const series = Object.entries(labels).map(([name, label]) => ({ name, label, getValue: (sample) => getValue(sample, name) }));
  return new TimeChart(getElement(id), { series, ...options });
}

function getLatency(sample, className) {
  const quantiles = sample.classes.find(({ name }) => name === className)[metric];
  return quantiles.count > 0 ? quantiles[quantile] : null;
}

const charts = [
  createChart("latency-chart", { short: "Short (≤ 200 tokens)", medium: "Medium (≤ 1,000)", long: "Long (plotted when it ends)" }, getLatency,
    { buildScale: buildLogarithmicScale, formatValue: formatDuration }),
  createChart("usage-chart", { short: "Short", long: "Long", down: "Down" }, (sample, name) => sample.slots[name]),
  createChart("waiting-chart", { queued: "Queued", paused: "Paused" }, (sample, name) => sample[name]),
  createChart("outcome-chart", { completed: "Completed", refused: "Refused", failed: "Failed or 503" }, (sample, name) => sample[name]),
];

export function renderCharts(samples) {
  metric = readRadioValue("metric");
  quantile = readRadioValue("quantile");
  for (const chart of charts) chart.renderSamples(samples);
}
