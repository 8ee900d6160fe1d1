// Signs in, polls GET /admin/status and updates the page.

import {Chart} from "./chart.js";
import {ExpertMap} from "./expert_map.js";
import {formatBytes, formatCount, formatSeconds} from "./format.js";
import {LatencyWindow} from "./latency.js";
import {updateNodeTable, updateTenantTable} from "./tables.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const STORAGE_KEY = "moeserve-admin-key";

const main = document.querySelector("main");
const expertMap = new ExpertMap();
const memoryChart = new Chart("memory-chart", ["experts", "KV cache"], formatBytes);
const streamChart = new Chart("stream-chart", ["streams"], formatCount);
const latencyCharts = [
  ["first-token-chart", "first_token_seconds"],
  ["gap-chart", "token_gap_seconds"],
].map(([sectionId, fieldName]) => ({
  chart: new Chart(sectionId, ["p50", "p99"], formatSeconds),
  latencies: new LatencyWindow(fieldName),
}));

function setText(elementId, text) {
  document.getElementById(elementId).textContent = text;
}

function showStatus(status) {
  const {controller} = status;
  const copyCount = status.resident_bytes / status.model_expert_bytes;
  setText("summary", [
    status.model,
    `block size ${status.block_size}`,
    `${copyCount.toFixed(2)} copies of the experts resident`,
    `controller ${controller.address}`,
  ].join(" · "));
  setText("error", controller.is_leader ? "" : "No controller leads.");
  setText("needed-nodes", `needed: expert hosts ${status.needed_expert_host_count}, ` +
                          `orchestrators ${status.needed_orchestrator_count}`);
  expertMap.update(status);
  updateNodeTable(status.nodes);
  updateTenantTable(status.tenants);

  const now = performance.now() / 1000;
  const nodes = status.nodes.filter((node) => node.state !== "unreachable");
  const sumNodes = (getValue) => nodes.reduce((sum, node) => sum + (getValue(node) ?? 0), 0);
  memoryChart.addSample(
      now, [status.resident_bytes, sumNodes((node) => node.orchestrator?.kv_bytes)]);
  streamChart.addSample(now, [sumNodes((node) => node.gateway?.stream_count)]);
  for (const {chart, latencies} of latencyCharts) {
    chart.addSample(now, latencies.update(nodes.filter((node) => node.gateway), [0.5, 0.99]));
  }
}

function showSignInForm(isShown) {
  document.getElementById("sign-in").hidden = !isShown;
  document.getElementById("sign-out").hidden = isShown;
  main.hidden = isShown;
}

// Polls until the key is rejected.
async function pollStatus(adminKey) {
  sessionStorage.setItem(STORAGE_KEY, adminKey);
  document.getElementById("sign-in").hidden = true;
  document.getElementById("sign-out").hidden = false;
  for (;;) {
    try {
      const response = await fetch("/admin/status", {
        headers: {Authorization: `Bearer ${adminKey}`},
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      if (response.status === 401 || response.status === 403) break;
      const body = await response.json();
      if (!response.ok) throw new Error(body.error.message);
      showSignInForm(false);
      showStatus(body);
      main.classList.remove("stale");
    } catch (error) {
      setText("error", `Cannot read the status: ${error.message}`);
      main.classList.add("stale");
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
  sessionStorage.removeItem(STORAGE_KEY);
  setText("error", "The admin key is not valid.");
  showSignInForm(true);
}

document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = document.getElementById("admin-key");
  pollStatus(input.value.trim());
  input.value = "";
});
document.getElementById("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(STORAGE_KEY);
  location.reload();
});

const storedKey = sessionStorage.getItem(STORAGE_KEY);
if (storedKey) {
  pollStatus(storedKey);
} else {
  showSignInForm(true);
}
