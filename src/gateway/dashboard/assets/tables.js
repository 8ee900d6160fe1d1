// The tables of nodes, tenants and hot experts. Names are written as text, never as markup.

import {
  formatAge, formatBytes, formatCount, formatIfKnown, formatNames, formatPercent,
} from "./format.js";

const MAX_ROW_COUNT = 50;

// A column has a title, getText(row), and optionally getClass(row) and isNumber.
function fillTable(tableId, columns, rows) {
  const table = document.getElementById(tableId);
  table.replaceChildren();
  const headerRow = table.createTHead().insertRow();
  for (const column of columns) {
    const cell = headerRow.appendChild(document.createElement("th"));
    cell.textContent = column.title;
    cell.classList.toggle("number", Boolean(column.isNumber));
  }
  const body = table.createTBody();
  for (const row of rows) {
    const element = body.insertRow();
    for (const column of columns) {
      const cell = element.insertCell();
      cell.textContent = column.getText(row);
      cell.className = column.getClass?.(row) ?? "";
      cell.classList.toggle("number", Boolean(column.isNumber));
    }
  }
}

// Shows the first rows whose getSearchText(row) contains every word of the table's search box.
class SearchableTable {
  #tableId;
  #columns;
  #getSearchText;
  #searchBox;
  #rows = [];

  constructor(tableId, getSearchText, columns) {
    this.#tableId = tableId;
    this.#columns = columns;
    this.#getSearchText = getSearchText;
    this.#searchBox = document.getElementById(`${tableId}-search`);
    this.#searchBox.addEventListener("input", () => this.setRows(this.#rows));
  }

  setRows(rows) {
    this.#rows = rows;
    const words = this.#searchBox.value.toLowerCase().split(/\s+/);
    const shownRows = rows
        .filter((row) => words.every((word) => this.#getSearchText(row).toLowerCase().includes(word)))
        .slice(0, MAX_ROW_COUNT);
    fillTable(this.#tableId, this.#columns, shownRows);
    document.getElementById(`${this.#tableId}-count`).textContent =
        `${shownRows.length} of ${rows.length}`;
  }
}

function makeNumberColumn(title, field, formatValue = formatCount) {
  return {title, isNumber: true, getText: (row) => formatIfKnown(row[field], formatValue)};
}

function makeErrorRateColumn(title, field, severity) {
  return {...makeNumberColumn(title, field), getClass: (row) => row[field] > 0 ? severity : ""};
}

function makeQuotaColumn(title, field, quotaField) {
  const getQuota = ({settings}) => settings && (settings[quotaField] ?? Infinity);
  return {
    title: `${title} of quota`,
    isNumber: true,
    getText: (tenant) =>
        `${formatCount(tenant[field])} / ${formatIfKnown(getQuota(tenant), formatCount)}`,
    getClass: (tenant) => tenant[field] >= getQuota(tenant) ? "warning" : "",
  };
}

const isLost = (node) => "stale_seconds" in node;
const hasRestarted = (node) => "restart_age_seconds" in node;

function describeState(node) {
  if (isLost(node)) return `lost, last seen ${formatAge(node.stale_seconds)} ago`;
  return hasRestarted(node) ? `restarted ${formatAge(node.restart_age_seconds)} ago` : node.state;
}

const describeTenant = ({name, settings}) =>
    !settings || settings.state === "active" ? name : `${name} (${settings.state})`;

const describeNode = (node) =>
    [node.role, node.address, node.machine, describeState(node), node.release].join(" ");

const nodeTable = new SearchableTable(
    "nodes", describeNode, [
      {title: "Role", getText: (node) => node.role},
      {title: "Address", getText: (node) => node.address},
      {title: "Machine", getText: (node) => node.machine},
      {
        title: "State",
        getText: describeState,
        getClass: (node) => isLost(node) ? "unreachable" : hasRestarted(node) ? "warning" : node.state,
      },
      makeNumberColumn("Busy", "utilization", formatPercent),
      makeNumberColumn("Streams", "stream_count"),
      makeNumberColumn("Memory", "memory_bytes", formatBytes),
      {title: "Release", getText: (node) => node.release || "–"},
    ]);

const tenantTable = new SearchableTable("tenants", describeTenant, [
  {title: "Name", getText: describeTenant},
  makeNumberColumn("Accepted/s", "accepted_per_second"),
  makeErrorRateColumn("403/s", "denied_per_second", "warning"),
  makeErrorRateColumn("429/s", "throttled_per_second", "warning"),
  makeErrorRateColumn("503/s", "refused_per_second", "critical"),
  makeQuotaColumn("Streams", "stream_count", "max_streams"),
  makeQuotaColumn("Calls/s", "expert_calls_per_second", "expert_calls_per_second"),
]);

export function updateNodeTable(nodes) {
  const getRank = (node) =>
      isLost(node) ? 4 : hasRestarted(node) ? 3 : node.state === "active" ? node.utilization ?? 0 : 2;
  nodeTable.setRows([...nodes].sort((left, right) => getRank(right) - getRank(left)));
}

// `tenantSettings` is the list of GET /admin/tenants, which includes idle tenants.
export function updateTenantTable(activeTenants, tenantSettings) {
  const idleRates = {stream_count: 0, accepted_per_second: 0, throttled_per_second: 0,
                     refused_per_second: 0, denied_per_second: 0, expert_calls_per_second: 0};
  const tenants = new Map(tenantSettings.map(
      (settings) => [settings.name, {...idleRates, name: settings.name, settings}]));
  for (const rates of activeTenants) tenants.set(rates.name, {...tenants.get(rates.name), ...rates});
  const getRequestRate = (tenant) => tenant.accepted_per_second + tenant.denied_per_second +
                                     tenant.throttled_per_second + tenant.refused_per_second;
  tenantTable.setRows([...tenants.values()].sort((left, right) =>
      getRequestRate(right) - getRequestRate(left) || right.stream_count - left.stream_count));
}

export function updateHotExpertTable(experts, nodes) {
  const machines = new Map(nodes.map((node) => [node.address, node.machine]));
  const describeReplica = ({host, share}) =>
      `${machines.get(host) ?? ""} ${host} (${formatPercent(share)})`;
  fillTable("hot-experts", [
    makeNumberColumn("Layer", "layer"),
    makeNumberColumn("Expert", "expert"),
    makeNumberColumn("Calls/s", "calls_per_second"),
    {
      title: "Hosts and their planned shares",
      getText: (expert) =>
          formatNames(expert.replicas.map(describeReplica), expert.serving_replica_count),
    },
  ], experts);
}
