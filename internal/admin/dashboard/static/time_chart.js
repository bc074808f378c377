// An SVG line chart over time, with a legend and a tooltip.
import { createLegendItem } from "./components.js";
import { createElement, renderChildren } from "./dom.js";
import { formatClockTime } from "./format.js";
import { buildTimeScale } from "./scale.js";
import { attachTooltip } from "./tooltip.js";

const MARGIN = { left: 48, right: 6, top: 8, bottom: 20 };
const TIME_LABEL_WIDTH = 50;
const MIN_DURATION_MILLISECONDS = 30_000;
// Samples further apart than this are not connected.
const MAX_GAP_MILLISECONDS = 4000;

export class TimeChart {
  #plot = createElement("svg", { class: "plot", "aria-hidden": true });
  #legend = createElement("div", { class: "legend" });
  #options;
  #samples = [];
  #computeX;

  /** options is {series, buildScale(values), formatValue(value), isFilled}. A series is {name, label, getValue(sample)}; null is no value. */
  constructor(container, options) {
    this.#options = options;
    container.append(this.#plot, this.#legend);
    attachTooltip(this.#plot, (x) => this.#buildTooltip(x));
  }

  /** samples is sorted by time and not empty. */
  renderSamples(samples) {
    const { series, buildScale, formatValue, isFilled } = this.#options, { width, height } = this.#plot.getBoundingClientRect();
    const right = width - MARGIN.right, bottom = height - MARGIN.bottom, endTime = samples.at(-1).time;
    const values = series.flatMap(({ getValue }) => samples.map(getValue)).filter((value) => value !== null), valueScale = buildScale(values);
    const timeScale = buildTimeScale(Math.min(samples[0].time, endTime - MIN_DURATION_MILLISECONDS), endTime, width / (2 * TIME_LABEL_WIDTH));
    const computeX = (time) => MARGIN.left + timeScale.normalize(time) * (right - MARGIN.left);
    const computeY = (value) => bottom - valueScale.normalize(value) * (bottom - MARGIN.top);
    this.#samples = samples;
    this.#computeX = computeX;

    renderChildren(this.#legend, this.#createLegendItems(samples.at(-1)));
    renderChildren(this.#plot,
      valueScale.ticks.map((tick) => [
        createElement("line", { x1: MARGIN.left, x2: right, y1: computeY(tick), y2: computeY(tick) }),
        createLabel(MARGIN.left - 7, computeY(tick) + 4, "end", formatValue(tick)),
      ]),
      timeScale.ticks.filter((tick) => computeX(tick) + TIME_LABEL_WIDTH / 2 <= width)
        .map((tick) => createLabel(computeX(tick), height - 4, "middle", formatClockTime(tick))),
      series.toReversed().map(({ name, getValue }) => {
        const segments = splitAtGaps(samples.filter((sample) => getValue(sample) !== null))
          .map((segment) => segment.map((sample) => [computeX(sample.time).toFixed(1), computeY(getValue(sample)).toFixed(1)]));
        const createPath = (kind, getSuffix) =>
          createElement("path", { class: `${kind} ${name}`, d: segments.map((points) => `M${points.join("L")}${getSuffix(points)}`).join("") });
        // "h0" makes a segment of one point visible.
        return [isFilled && createPath("area", ([[firstX]]) => `V${bottom}H${firstX}Z`), createPath("series", () => "h0")];
      }),
      values.length === 0 && createLabel(width / 2, bottom / 3, "middle", "No reply has ended since this page was opened."));
  }

  #createLegendItems(sample) {
    return this.#options.series.map(({ name, label, getValue }) => {
      const marker = createElement("svg", { width: 18, height: 8 }, createElement("path", { class: `series ${name}`, d: "M2 4H16" }));
      return createLegendItem(marker, label, getValue(sample) === null ? "–" : this.#options.formatValue(getValue(sample)));
    });
  }

  #buildTooltip(x) {
    const sample = this.#samples.find(({ time }) => this.#computeX(time) >= x) ?? this.#samples.at(-1);
    return sample && [createElement("b", {}, formatClockTime(sample.time)), this.#createLegendItems(sample)];
  }
}

const createLabel = (x, y, anchor, text) => createElement("text", { x, y, "text-anchor": anchor }, text);

function splitAtGaps(samples) {
  const segments = [];
  samples.forEach((sample, index) => {
    if (index === 0 || sample.time - samples[index - 1].time > MAX_GAP_MILLISECONDS) segments.push([]);
    segments.at(-1).push(sample);
  });
  return segments;
}
