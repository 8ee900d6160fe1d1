// The banner that stays at the top of the page, and the tiles of the health checks.

import {formatCount} from "./format.js";

export function showBanner(severity, verdict, explanation) {
  document.getElementById("banner").className = severity;
  document.title = `${verdict} · moeserve`;
  for (const [elementId, text] of [["verdict", verdict], ["explanation", explanation]]) {
    const element = document.getElementById(elementId);
    // A screen reader announces every write.
    if (element.textContent !== text) element.textContent = text;
  }
}

function createTile({title, value, detail, severity}) {
  const tile = document.createElement("section");
  tile.className = severity;
  for (const [tagName, text] of [["h2", title], ["b", value], ["p", detail]]) {
    tile.appendChild(document.createElement(tagName)).textContent = text;
  }
  return tile;
}

export function showVerdict(checks, traffic) {
  document.getElementById("checks").replaceChildren(...checks.map(createTile));
  const failedChecks = ["critical", "warning"].flatMap(
      (severity) => checks.filter((check) => check.severity === severity));
  if (failedChecks.length > 0) {
    const {severity} = failedChecks[0];
    showBanner(severity, severity === "critical" ? "Failing" : "Degraded",
               failedChecks.map((check) => check.problem).join(" "));
  } else if (traffic.denied_per_second > 0) {
    showBanner("good", "Healthy", "All checks pass. Suspended tenants get 403 for " +
                                  `${formatCount(traffic.denied_per_second)} requests/s.`);
  } else if (traffic.stream_count + traffic.tokens_per_second + traffic.throttled_per_second > 0) {
    showBanner("good", "Healthy", "All checks pass.");
  } else {
    showBanner("good", "Idle", "No requests. The ledger and all nodes are available.");
  }
}
