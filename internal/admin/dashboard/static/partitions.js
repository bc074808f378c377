// The table of partitions, which is hidden in a cluster without any.
import { createBadge, createNote, createTable, defineFigure } from "./components.js";
import { getElement, renderChildren } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";

const SEVERITY_BY_STATE = { active: "good", joining: "warning" };
const NOTE_BY_STATE = {
  draining: "It hands over its servers, and still serves its results.",
  retired: "Its replicas can be removed.",
  fenced: "Its requests are lost, and the others have its servers.",
};

function describeState({ state, problem }) {
  const isDown = problem && state !== "joining";
  return [createBadge(isDown ? "critical" : SEVERITY_BY_STATE[state] ?? "neutral", isDown ? "down" : state),
    createNote(` ${problem ?? NOTE_BY_STATE[state] ?? ""}`)];
}

export function renderPartitions(partitions = [], model) {
  const defineLoad = (title, renderValue) => defineFigure(title, ({ loads, server_counts: serverCounts }) =>
    (Object.hasOwn(loads, model) ? renderValue(loads[model], serverCounts[model]) : "–"));
  getElement("partition-panel").hidden = partitions.length === 0;
  renderChildren(getElement("partitions"), createTable([
    { title: "Partition", renderCell: (partition) => partition.name },
    { title: "State", renderCell: describeState },
    defineFigure("Replicas ready", ({ ready_replica_count: readyCount, replica_count: count }) => (count > 0 ? `${readyCount} of ${count}` : "–")),
    defineLoad("Servers", (_, serverCount) => formatCount(serverCount)),
    defineLoad("Slots in use", (load) => (load.usable_slot_count > 0 ? formatPercent(load.busy_slot_count / load.usable_slot_count) : "–")),
    defineLoad("Queued", (load) => formatCount(load.queued_count)),
    defineLoad("Paused", (load) => formatCount(load.paused_count)),
  ], partitions));
}
