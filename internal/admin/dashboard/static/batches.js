// The table of open batches, which is hidden without any.
import { createBadge, createNote, createTable, defineFigure } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatIdentifier } from "./format.js";

const COLUMNS = [
  { title: "Batch", renderCell: (batch) => batch.id },
  { title: "Caller", renderCell: (batch) => batch.caller },
  { title: "Model", renderCell: (batch) => batch.model },
  { title: "Status", renderCell: (batch) => (batch.is_aging ? createBadge("warning", "aging") : formatIdentifier(batch.status)) },
  { title: "Progress", renderCell: (batch) => createElement("progress", { value: batch.completed_count + batch.failed_count, max: batch.line_count || 1 }) },
  defineFigure("Completed", (batch) => formatCount(batch.completed_count)),
  defineFigure("Failed", (batch) => formatCount(batch.failed_count)),
  defineFigure("Lines", (batch) => formatCount(batch.line_count)),
  defineFigure("Window left", (batch) => formatDuration(batch.remaining_seconds * 1000)),
];

export function renderBatches(overview) {
  getElement("batch-panel").hidden = overview.open_count === 0;
  getElement("batch-note").textContent =
    `open: ${formatCount(overview.open_count)}, pending lines: ${formatCount(overview.pending_line_count)}, stored files: ${formatBytes(overview.file_bytes)}`;
  const batches = overview.batches ?? [], omittedCount = overview.open_count - batches.length;
  renderChildren(getElement("batches"), createTable(COLUMNS, batches),
    omittedCount > 0 && createNote(`${formatCount(omittedCount)} more have windows that end later.`));
}
