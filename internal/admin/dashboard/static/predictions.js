// The heat map of predicted against actual reply length.
import { createEmptyState, createLegendItem, createNote } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCompact, formatPercent, formatQuantity } from "./format.js";
import { isOverrun, summarizePredictions } from "./pool.js";

export function renderPredictions(statistics) {
  const { totalCount, adjacentCount, overrunCount } = summarizePredictions(statistics);
  renderChildren(getElement("predictions"), totalCount === 0 ? createEmptyState("No request completed in the last minute.") : [
    createElement("div", { class: "axis-titles" }, createNote("↑ predicted median"), createNote("actual tokens →")),
    createMatrix(statistics),
    createElement("div", { class: "legend" },
      createLegendItem(createElement("span", { class: "swatch short" }), "Requests", formatCompact(totalCount)),
      createLegendItem(createElement("span", { class: "swatch long" }), "Predicted short but long", formatPercent(overrunCount / totalCount)),
      `${formatPercent(adjacentCount / totalCount)} within one bucket`),
  ]);
}

function createMatrix(statistics) {
  const { predictions, prediction_bounds: bounds } = statistics, maxCount = Math.max(...predictions.flat());
  const formatBound = (bound) => (bound < 1024 ? bound : `${bound / 1024}k`);
  const labels = [...bounds.map((bound) => `≤${formatBound(bound)}`), `>${formatBound(bounds.at(-1))}`];
  const createCell = (count, row, column) => createElement("span", {
    class: `cell ${isOverrun(statistics, row, column) ? "long" : "short"} ${row === column ? "diagonal" : ""}`,
    title: `Predicted ${labels[row]}, actual ${labels[column]}: ${formatQuantity(count, "request")}`,
    style: { "--intensity": `${count === 0 ? 0 : Math.round(15 + 45 * Math.sqrt(count / maxCount))}%` },
  }, count > 0 && formatCompact(count));
  return createElement("div", { class: "matrix", style: { "grid-template-columns": `auto repeat(${labels.length}, minmax(0, 1fr))` } },
    predictions.map((counts, row) => [
      createElement("span", { class: "row-label" }, labels[row]),
      counts.map((count, column) => createCell(count, row, column)),
    ]).reverse(),
    ["", ...labels].map((label) => createElement("span", {}, label)));
}
