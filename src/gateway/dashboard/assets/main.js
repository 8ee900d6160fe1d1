// Signs in, polls GET /admin/summary and updates the page.

import {InvalidKeyError, fetchJson, validateKey} from "./admin_api.js";
import {Chart} from "./chart.js";
import {ExpertMap} from "./expert_map.js";
import {formatAge, formatBytes, formatCount, formatIfKnown, formatSeconds} from "./format.js";
import {HealthMonitor} from "./health.js";
import {estimateQuantile} from "./latency.js";
import {updateHotExpertTable, updateNodeTable, updateTenantTable} from "./tables.js";
import {showBanner, showVerdict} from "./verdict.js";

const POLL_INTERVAL_MS = 1000;
const QUOTA_POLL_INTERVAL_SECONDS = 10;
const STORAGE_KEY = "moeserve-admin-key";

const fetchAsAdmin = (path) => fetchJson(path, sessionStorage.getItem(STORAGE_KEY));
// Unlike performance.now(), it advances while the computer is suspended.
const getTimeSeconds = () => Date.now() / 1000;

const main = document.querySelector("main");
const healthMonitor = new HealthMonitor();
const expertMap = new ExpertMap(() => fetchAsAdmin("/admin/status"));
const charts = {
  requests: new Chart("request-chart", ["good", "refused, late or failed"], formatCount),
  firstToken: new Chart("first-token-chart", ["p50", "p99"], formatSeconds),
  gap: new Chart("gap-chart", ["p50", "p99"], formatSeconds),
  streams: new Chart("stream-chart", ["streams"], formatCount),
  memory: new Chart("memory-chart", ["experts", "KV cache"], formatBytes),
};
let lastSummaryTime = null;
let tenantSettings = [];
let nextQuotaPollTime = 0;

function setText(elementId, text) {
  document.getElementById(elementId).textContent = text;
}

// Sums the nodes that are not lost. Returns null if there is none, or if one has yet to report.
function sumMemoryBytes(nodes, role) {
  const byteCounts = nodes.filter((node) => node.role === role && !("stale_seconds" in node))
                          .map((node) => node.memory_bytes);
  if (byteCounts.length === 0 || byteCounts.includes(undefined)) return null;
  return byteCounts.reduce((sum, byteCount) => sum + byteCount);
}

function updateCharts({traffic, nodes}, now) {
  const getQuantiles = (histogram) =>
      [0.5, 0.99].map((quantile) => estimateQuantile(histogram, quantile));
  const missRate = traffic.refused_per_second + traffic.late_first_token_per_second +
                   traffic.late_gaps_per_second + traffic.failed_per_second;
  charts.requests.addSample(now, [traffic.good_per_second, missRate]);
  charts.firstToken.addSample(now, getQuantiles(traffic.first_token_seconds),
                              traffic.first_token_limit_seconds);
  charts.gap.addSample(now, getQuantiles(traffic.token_gap_seconds), traffic.gap_limit_seconds);
  charts.streams.addSample(now, [traffic.stream_count]);
  charts.memory.addSample(
      now, [sumMemoryBytes(nodes, "expert-host"), sumMemoryBytes(nodes, "orchestrator")]);
}

function showSummary(summary, now) {
  if (summary.traffic.is_incomplete) throw new Error("The controller has just started.");
  const copyCount = formatIfKnown(sumMemoryBytes(summary.nodes, "expert-host"),
                                  (bytes) => (bytes / summary.model_expert_bytes).toFixed(2));
  setText("summary", `${summary.model} · block size ${summary.block_size} · ` +
                     `${copyCount} copies of the experts resident`);
  setText("needed-nodes", `needed: expert hosts ${summary.needed_expert_host_count}, ` +
                          `orchestrators ${summary.needed_orchestrator_count}`);
  showVerdict(healthMonitor.runChecks(summary, now), summary.traffic);
  updateCharts(summary, now);
  updateNodeTable(summary.nodes);
  updateTenantTable(summary.tenants, tenantSettings);
  updateHotExpertTable(summary.hottest_experts, summary.nodes);
  expertMap.update(summary.layers);
  lastSummaryTime = now;
  main.hidden = false;
  main.classList.remove("stale");
}

function showPollFailure(error, now) {
  const age = lastSummaryTime === null
      ? "" : ` The data below is ${formatAge(now - lastSummaryTime)} old.`;
  showBanner("critical", "No current data", `${error.message}${age} Retrying.`);
  main.classList.add("stale");
  for (const chart of Object.values(charts)) chart.addGap(now);
}

function showSignInForm(isShown) {
  document.getElementById("sign-in").hidden = !isShown;
  document.getElementById("sign-out").hidden = isShown;
  document.getElementById("banner").hidden = isShown;
  document.title = "moeserve";
  main.hidden = true;
}

// A gateway that has never reached the ledger has no quotas; the ledger check reports that.
async function refreshQuotas() {
  if (getTimeSeconds() < nextQuotaPollTime) return;
  nextQuotaPollTime = getTimeSeconds() + QUOTA_POLL_INTERVAL_SECONDS;
  tenantSettings = await fetchAsAdmin("/admin/tenants").then(({data}) => data, () => tenantSettings);
}

// Polls until it throws an InvalidKeyError.
async function pollSummary() {
  for (;;) {
    try {
      const [summary] = await Promise.all([fetchAsAdmin("/admin/summary"), refreshQuotas()]);
      showSummary(summary, getTimeSeconds());
    } catch (error) {
      if (error instanceof InvalidKeyError) throw error;
      showPollFailure(error, getTimeSeconds());
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

async function signIn(adminKey) {
  try {
    validateKey(adminKey);
    sessionStorage.setItem(STORAGE_KEY, adminKey);
    showSignInForm(false);
    showBanner("unknown", "Connecting", "");
    await pollSummary();
  } catch (error) {
    sessionStorage.removeItem(STORAGE_KEY);
    setText("error", error.message);
    showSignInForm(true);
  }
}

document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = document.getElementById("admin-key");
  signIn(input.value.trim());
  input.value = "";
});
document.getElementById("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(STORAGE_KEY);
  location.reload();
});

const storedKey = sessionStorage.getItem(STORAGE_KEY);
if (storedKey) {
  signIn(storedKey);
} else {
  showSignInForm(true);
}
