// Elements that several panels use.
import { createElement } from "./dom.js";

/** The replicas' messages are also printed by commands, and mark code with backticks. */
export const renderCodeSpans = (text) => text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

/** severity is good, neutral, warning or critical. */
export const createBadge = (severity, ...children) => createElement("span", { class: `badge ${severity}` }, children);

export const createNote = (text) => createElement("span", { class: "note" }, renderCodeSpans(text));

export const createEmptyState = (text) => createElement("p", { class: "empty" }, text);

export function createLegendItem(marker, label, value) {
  return createElement("span", { class: "legend-item" }, marker, label, createElement("b", {}, value));
}

export const defineFigure = (title, renderCell) => ({ title, isRightAligned: true, renderCell });

/** Each column is {title, isRightAligned, renderCell(row)}. */
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createElement("tr", {}, columns.map((column) => createElement(tag, { class: column.isRightAligned ? "numeric" : "" }, getContent(column))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", (column) => column.title)),
    createElement("tbody", {}, rows.map((row) => createRow("td", (column) => column.renderCell(row)))));
}
