// The slot panel: legend, map, tooltip and the list of servers that are not healthy.
import { createBadge, createLegendItem, createNote, renderCodeSpans } from "./components.js";
import { createElement, getElement, readRadioValue, renderChildren } from "./dom.js";
import { formatCount, formatNames, formatQuantity, formatServerURL } from "./format.js";
import { countSlots, SLOT_KINDS, sumValues } from "./pool.js";
import { drawServers } from "./slot_canvas.js";
import { computeLayout, findServerIndex } from "./slot_layout.js";
import { formatSample } from "./slow_servers.js";
import { attachTooltip } from "./tooltip.js";

const SEVERITY_BY_STATE = {
  down: "critical", ejected: "critical", rejected: "critical", unknown: "warning", trial: "warning",
};
const [LONG_INDEX, FREE_INDEX, DOWN_INDEX] = ["long", "free", "down"].map((kind) => SLOT_KINDS.indexOf(kind));

const canvas = getElement("slot-map");
const search = getElement("server-search");
let servers = [], layout, selectedURL, currentPool;

const describeServer = (server) => [
  createElement("div", {}, createElement("b", {}, server.url), createNote(` ${server.state}`)),
  server.reason && createElement("div", {}, createNote(server.reason)),
  createLegendItems(server.counts),
  createLegendItem(false, "Prefill", formatSample(server.prefill)),
  createLegendItem(false, "Time per token", formatSample(server.interval)),
  server.profile && createLegendItem(false, "Profile", server.profile.id.slice(0, 8)),
];

attachTooltip(canvas, (x, y) => {
  const server = layout && servers[findServerIndex(layout, x, y)];
  return server && describeServer(server);
});

function selectServer(server) {
  selectedURL = server?.url;
  renderSlotMap(currentPool);
}

canvas.addEventListener("click", ({ offsetX, offsetY }) => selectServer(servers[findServerIndex(layout, offsetX, offsetY)]));
canvas.addEventListener("keydown", (event) => {
  const step = {
    ArrowLeft: -1, ArrowRight: 1, ArrowUp: -layout.columnCount, ArrowDown: layout.columnCount, Home: -Infinity, End: Infinity,
  }[event.key];
  if (!step) return;
  event.preventDefault();
  const index = servers.findIndex(({ url }) => url === selectedURL);
  selectServer(servers[Math.max(0, Math.min(servers.length - 1, index + step))]);
});
search.addEventListener("input", () => {
  const text = search.value.trim().toLowerCase(), matches = servers.filter(({ url }) => text && url.toLowerCase().includes(text));
  selectServer(matches.find(({ url }) => url.toLowerCase().endsWith(text)) ?? matches[0]);
});

export function renderSlotMap(pool) {
  const slots = countSlots(pool), legend = getElement("slot-legend");
  [currentPool, servers] = [pool, listServers(pool)];
  renderChildren(getElement("pool-description"), [
    formatQuantity(servers.length, "server"), formatQuantity(slots.total, "slot"),
    `engine ${pool.engine}`, `continuation ${pool.continuation}`, `reasoning ${pool.reasoning_continuation}`,
    ...(pool.unreported_buckets ? ["incomplete"] : []),
  ].join(" · "));
  renderChildren(legend, createLegendItems(SLOT_KINDS.map((kind) => slots[kind])));
  renderChildren(getElement("unhealthy-servers"),
    [...Map.groupBy(servers.filter(({ state }) => state !== "healthy"), ({ state }) => state)].map(createStateItem));
  if (readRadioValue("order") === "load") servers.sort(compareLoad);
  layout = computeLayout(servers.length, servers.reduce((maximum, { slotCount }) => Math.max(maximum, slotCount), 1), canvas.clientWidth);
  const selectedIndex = servers.findIndex(({ url }) => url === selectedURL);
  renderChildren(getElement("server-details"), selectedIndex >= 0 ? describeServer(servers[selectedIndex])
    : search.value.trim() ? "No server matches." : "Select a server for its details.");
  drawServers(canvas, servers, layout, selectedIndex, {
    slots: [...legend.querySelectorAll(".swatch")].map((swatch) => getComputedStyle(swatch).backgroundColor),
    label: getComputedStyle(legend).color,
    selection: getComputedStyle(canvas).color,
    background: getComputedStyle(canvas.parentElement).backgroundColor,
  });
}

function listServers({ servers: table, profiles }) {
  return table.url.map((url, index) => {
    const counts = SLOT_KINDS.map((kind) => table[kind][index]);
    const prefill = table.prefill_ms[index], interval = table.token_interval_ms[index];
    const reason = table.reasons?.[url], profile = profiles[table.profile_index[index]];
    return { url, state: table.state[index], reason, profile, counts, slotCount: sumValues(counts), prefill, interval };
  });
}

function compareLoad(left, right) {
  const compareShare = (kindIndex) => left.counts[kindIndex] / left.slotCount - right.counts[kindIndex] / right.slotCount;
  return -compareShare(DOWN_INDEX) || compareShare(FREE_INDEX) || -compareShare(LONG_INDEX);
}

function createLegendItems(counts) {
  return SLOT_KINDS.map((kind, index) =>
    createLegendItem(createElement("span", { class: `swatch ${kind}` }), kind[0].toUpperCase() + kind.slice(1), formatCount(counts[index])));
}

/** The full list is one text node, so the size of the DOM does not depend on the number of servers. */
function createStateItem([state, members]) {
  const names = members.map(({ url }) => formatServerURL(url));
  const lines = members.map(({ reason }, index) => (reason ? `${names[index]}: ${reason}` : names[index]));
  const isOpen = document.querySelector(`#unhealthy-servers [data-state="${state}"]`)?.open;
  return createElement("details", { "data-state": state, ...(isOpen && { open: "" }) },
    createElement("summary", {},
      createBadge(SEVERITY_BY_STATE[state] ?? "neutral", `${formatCount(names.length)} ${state}`), createNote(` ${formatNames(names)}`)),
    createElement("div", { class: "server-list", tabindex: 0, role: "group", "aria-label": `Servers in state ${state}` },
      createElement("p", { class: members.some(({ reason }) => reason) ? "reasons" : "" }, renderCodeSpans(lines.join("\n")))));
}
