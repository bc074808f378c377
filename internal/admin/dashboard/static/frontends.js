// The table of the front ends that have recently reported to a replica, which is hidden without any.
import { createTable, defineFigure } from "./components.js";
import { getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantile } from "./format.js";
import { sumValues } from "./pool.js";

const COLUMNS = [
  { title: "Front end", renderCell: (frontend) => frontend.name },
  defineFigure("Connections", (frontend) => formatCount(frontend.connection_count)),
  defineFigure("Streams", (frontend) => formatCount(frontend.stream_count)),
  defineFigure("Short first token, p99", (frontend) => formatQuantile(frontend.first_token, "p99_ms")),
  defineFigure("Refused", (frontend) => formatCount(sumValues(Object.values(frontend.refusals ?? {})))),
  defineFigure("Version", (frontend) => frontend.version),
];

export function renderFrontends(frontends = []) {
  getElement("frontend-panel").hidden = frontends.length === 0;
  getElement("frontend-note").textContent = `${formatCount(frontends.length)} reporting to a replica`;
  renderChildren(getElement("frontends"), createTable(COLUMNS, frontends));
}
