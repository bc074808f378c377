// The slot panel: legend, map, tooltip and the list of servers that are not healthy.
import { createBadge, createLegendItem, createNote } from "./components.js";
import { createElement, getElement, readRadioValue, renderChildren } from "./dom.js";
import { formatCount, formatNames, formatQuantity, formatServerURL } from "./format.js";
import { countSlots, SLOT_KINDS, sumValues } from "./pool.js";
import { drawServers } from "./slot_canvas.js";
import { computeLayout, findServerIndex } from "./slot_layout.js";
import { formatSample } from "./slow_servers.js";
import { attachTooltip } from "./tooltip.js";

const SEVERITY_BY_STATE = { down: "critical", ejected: "critical", unknown: "warning", trial: "warning" };
const [LONG_INDEX, FREE_INDEX, DOWN_INDEX] = ["long", "free", "down"].map((kind) => SLOT_KINDS.indexOf(kind));

const canvas = getElement("slot-map");
let servers = [], layout;

attachTooltip(canvas, (x, y) => {
  const server = layout && servers[findServerIndex(layout, x, y)];
  return server && [createElement("b", {}, server.url), createNote(` ${server.state}`),
    createLegendItems(server.counts),
    createLegendItem(false, "Prefill", formatSample(server.prefill)),
    createLegendItem(false, "Time per token", formatSample(server.interval))];
});

export function renderSlotMap(pool) {
  const slots = countSlots(pool), legend = getElement("slot-legend");
  servers = listServers(pool.servers);
  renderChildren(getElement("pool-description"), [
    formatQuantity(servers.length, "server"), formatQuantity(slots.total, "slot"),
    `engine ${pool.engine}`, `continuation ${pool.continuation}`, `reasoning ${pool.reasoning_continuation}`,
  ].join(" · "));
  renderChildren(legend, createLegendItems(SLOT_KINDS.map((kind) => slots[kind])));
  renderChildren(getElement("unhealthy-servers"),
    [...Map.groupBy(servers.filter(({ state }) => state !== "healthy"), ({ state }) => state)].map(createStateItem));
  if (readRadioValue("order") === "load") servers.sort(compareLoad);
  layout = computeLayout(servers.length, servers.reduce((maximum, { slotCount }) => Math.max(maximum, slotCount), 1), canvas.clientWidth);
  drawServers(canvas, servers, layout, {
    slots: [...legend.querySelectorAll(".swatch")].map((swatch) => getComputedStyle(swatch).backgroundColor),
    label: getComputedStyle(legend).color,
    background: getComputedStyle(canvas.parentElement).backgroundColor,
  });
}

function listServers(table) {
  return table.url.map((url, index) => {
    const counts = SLOT_KINDS.map((kind) => table[kind][index]);
    const prefill = table.prefill_ms[index], interval = table.token_interval_ms[index];
    return { url, state: table.state[index], counts, slotCount: sumValues(counts), prefill, interval };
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
  const isOpen = document.querySelector(`#unhealthy-servers [data-state="${state}"]`)?.open;
  return createElement("details", { "data-state": state, ...(isOpen && { open: "" }) },
    createElement("summary", {},
      createBadge(SEVERITY_BY_STATE[state] ?? "neutral", `${formatCount(names.length)} ${state}`), createNote(` ${formatNames(names)}`)),
    createElement("div", { class: "server-list", tabindex: 0, role: "group", "aria-label": `Servers in state ${state}` },
      createElement("p", {}, names.join("\n"))));
}
