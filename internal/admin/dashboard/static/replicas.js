// The table of replicas.
import { createBadge, createNote, createTable } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatIdentifier, formatPercent, formatQuantile } from "./format.js";
import { sumValues } from "./pool.js";

const SEVERITY_BY_STATE = { ready: "good", not_ready: "warning" };

const hasAnswered = (replica) => replica.state === "ready" || replica.state === "not_ready";

/** A replica that did not answer has no figures. */
const defineFigure = (title, renderValue) => ({ title, isRightAligned: true, renderCell: (replica) => (hasAnswered(replica) ? renderValue(replica) : "–") });

const PARTITION_COLUMN = { title: "Partition", renderCell: (replica) => replica.partition };

const COLUMNS = [
  { title: "Replica", renderCell: createDashboardLink },
  { title: "State", renderCell: describeState },
  defineFigure("Shards led", (replica) => replica.led_shard_count),
  defineFigure("Cells", (replica) => replica.cell_count),
  defineFigure("Streams", (replica) => formatCount(replica.stream_count)),
  defineFigure("Short first token, p99", (replica) => formatQuantile(replica.first_token, "p99_ms")),
  defineFigure("Overhead, p90", (replica) => formatQuantile(replica.overhead, "p90_ms")),
  defineFigure("Suspended", (replica) => formatPercent(Math.round(100 * replica.suspended_share) / 100)),
  defineFigure("Refused", (replica) => formatCount(sumValues(Object.values(replica.refusals ?? {})))),
  defineFigure("Data", (replica) => formatBytes(replica.data_bytes)),
  defineFigure("Disk free", describeDisk),
  defineFigure("Uptime", (replica) => formatDuration(replica.uptime_seconds * 1000)),
  defineFigure("Version", (replica) => replica.version),
];

export function renderReplicas(replicas) {
  const columns = replicas.some((replica) => replica.partition) ? [PARTITION_COLUMN, ...COLUMNS] : COLUMNS;
  renderChildren(getElement("replicas"), createTable(columns, replicas));
}

/** An admin address that binds every interface takes the host of the peer address. */
export function createDashboardLink({ name, admin, peer }) {
  const address = admin.replace(/^(0\.0\.0\.0|\[::\])?(?=:\d+$)/, () => peer.replace(/:\d+$/, ""));
  return createElement("a", { href: `${location.protocol}//${address}/${location.hash}` }, name);
}

function describeState({ state, reason, last_reload: { error, restart_keys: restartKeys } }) {
  const details = [reason, error && `reload failed: ${error}`, restartKeys && `needs a restart for ${restartKeys.join(", ")}`];
  return [createBadge(SEVERITY_BY_STATE[state] ?? "critical", formatIdentifier(state)), createNote(` ${details.filter(Boolean).join("; ")}`)];
}

function describeDisk(replica) {
  const freeSpace = replica.disk_total_bytes > 0 ? formatBytes(replica.disk_free_bytes) : "unknown";
  if (replica.is_disk_full) return createBadge("critical", `full, ${freeSpace}`);
  return replica.is_disk_slow ? createBadge("warning", `slow, ${freeSpace}`) : freeSpace;
}
