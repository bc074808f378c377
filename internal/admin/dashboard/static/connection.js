// Shows whether the figures on the page are current.
import { createBadge } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatClockTime } from "./format.js";
import { createDashboardLink } from "./replicas.js";

/** status is the last one received, if any, at receiveTime. error is the failure of the latest poll, if any. */
export function renderConnection({ status, receiveTime, error }) {
  const banner = getElement("connection-error");
  banner.hidden = !error || error.status === 401;
  if (!error) {
    if (status) renderIndicator("live", "good", `Live from ${status.replica} · ${formatClockTime(receiveTime)}`);
  } else if (error.status === 401) {
    renderIndicator("unauthorized", "neutral", "Not signed in");
  } else if (!status) {
    renderIndicator("failed", "critical", "Not connected");
    renderChildren(banner, createElement("b", {}, "Cannot load the cluster status: "), `${error.message}. Retrying.`);
  } else {
    const otherReplicas = status.replicas.filter((replica) => replica.name !== status.replica && replica.state === "ready");
    renderIndicator("stale", "critical", "Stale");
    renderChildren(banner,
      createElement("b", {}, `Stale: these figures are from ${formatClockTime(receiveTime)}. `),
      `Polling ${status.replica} fails: ${error.message}. Retrying.`,
      otherReplicas.length > 0 && [" Any replica shows the whole cluster:", otherReplicas.map(createDashboardLink)]);
  }
}

function renderIndicator(state, severity, text) {
  document.body.dataset.connection = state;
  if (state !== "live") document.title = `${text} · Lengthwise`;
  renderChildren(getElement("connection"), createBadge(severity, text));
}
