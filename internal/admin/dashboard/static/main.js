// Polls the cluster status and renders every panel.
import { fetchStatus } from "./api.js";
import { renderBatches } from "./batches.js";
import { renderCharts } from "./charts.js";
import { renderConnection } from "./connection.js";
import { renderFrontends } from "./frontends.js";
import { listSamples, recordSamples, saveSamples } from "./history.js";
import { renderPartitions } from "./partitions.js";
import { renderPredictions } from "./predictions.js";
import { renderProfiles } from "./profiles.js";
import { renderReplicas } from "./replicas.js";
import { renderRequests } from "./requests.js";
import { readRoute } from "./route.js";
import { promptForSecret } from "./secret_prompt.js";
import { renderSlotMap } from "./slot_map.js";
import { renderSlowServers } from "./slow_servers.js";
import { renderSummary } from "./summary.js";
import { initializeTheme } from "./theme.js";
import { renderTooltip } from "./tooltip.js";

const POLL_INTERVAL_MILLISECONDS = 1000;

// See renderConnection for the fields.
let state = {};

function renderPage() {
  const { status } = state, pool = status?.pools.find(({ model }) => model === readRoute().pool) ?? status?.pools[0];
  const startTime = performance.now();
  document.querySelector("main").hidden = !pool;
  if (pool) renderSummary(status, pool); // It sets the title, which a hidden tab also shows.
  renderConnection(state);
  if (!pool || document.hidden) return;
  renderPartitions(status.partitions, pool.model);
  renderCharts(listSamples(pool.model));
  renderSlotMap(pool);
  renderProfiles(pool.profiles);
  renderPredictions(pool.last_minute);
  renderRequests(pool);
  renderBatches(status.batches);
  renderSlowServers(pool.servers);
  renderReplicas(status.replicas);
  renderFrontends(status.frontends);
  renderTooltip();
  performance.clearMeasures("render");
  performance.measure("render", { start: startTime });
}

async function pollStatus() {
  const startTime = performance.now();
  try {
    const status = await fetchStatus(), receiveTime = Date.now();
    recordSamples(status, receiveTime);
    state = { status, receiveTime };
  } catch (error) {
    state = error.status === 401 ? { error } : { ...state, error };
  }
  if (state.error?.status === 401) promptForSecret().then(pollStatus);
  else setTimeout(pollStatus, startTime + POLL_INTERVAL_MILLISECONDS - performance.now());
  renderPage();
}

initializeTheme();
for (const type of ["change", "hashchange", "resize", "visibilitychange"]) addEventListener(type, renderPage);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", renderPage);
addEventListener("pagehide", saveSamples);
pollStatus();
