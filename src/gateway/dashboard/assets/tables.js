// The node and tenant tables. Names are written as text, never as markup.

import {formatBytes, formatCount} from "./format.js";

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

function describeLoad({gateway, orchestrator, expert_host: expertHost}) {
  if (gateway) return `${formatCount(gateway.stream_count)} streams`;
  if (expertHost) return `${formatBytes(expertHost.resident_bytes)} resident`;
  return `${formatCount(orchestrator.session_count)} sessions`;
}

export function updateNodeTable(nodes) {
  const getSortKey = (node) => `${node.state === "active"} ${node.role} ${node.address}`;
  fillTable("nodes", [
    {title: "Role", getText: (node) => node.role},
    {title: "Address", getText: (node) => node.address},
    {title: "Machine", getText: (node) => node.machine},
    {title: "State", getText: (node) => node.state, getClass: (node) => node.state},
    {
      title: "Busy",
      isNumber: true,
      getText: (node) => node.gateway ? "" : `${Math.round(100 * node.utilization)}%`,
    },
    {title: "Load", isNumber: true, getText: describeLoad},
  ], [...nodes].sort((left, right) => getSortKey(left).localeCompare(getSortKey(right))));
}

export function updateTenantTable(tenants) {
  const makeColumn = (title, field, isWarning = false) => ({
    title,
    isNumber: true,
    getText: (tenant) => formatCount(tenant[field]),
    getClass: (tenant) => isWarning && tenant[field] > 0 ? "warning" : "",
  });
  fillTable("tenants", [
    {title: "Name", getText: (tenant) => tenant.name},
    makeColumn("Streams", "stream_count"),
    makeColumn("Requests", "accepted_requests_total"),
    makeColumn("Tokens", "completion_tokens_total"),
    makeColumn("Expert calls", "expert_calls_total"),
    makeColumn("Throttled", "throttled_requests_total", true),
    makeColumn("Refused", "refused_requests_total", true),
  ], [...tenants].sort((left, right) =>
      Math.sign(right.throttled_requests_total) - Math.sign(left.throttled_requests_total) ||
      right.expert_calls_total - left.expert_calls_total));
}
