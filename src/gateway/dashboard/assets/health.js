// The health checks behind the verdict. Each has a title, a value, a detail, a severity and, from
// "warning" up, a sentence that states the problem. docs/monitoring.md lists the thresholds.

import {formatCount, formatIfKnown, formatNames, formatPercent, formatSeconds} from "./format.js";
import {estimateQuantile} from "./latency.js";

const WARNING_MISS_FRACTION = 0.01;
const CRITICAL_MISS_FRACTION = 0.1;

function classifyMissFraction(fraction) {
  if (Number.isNaN(fraction)) return "unknown";
  if (fraction > CRITICAL_MISS_FRACTION) return "critical";
  return fraction > WARNING_MISS_FRACTION ? "warning" : "good";
}

function sumEndedRates(traffic) {
  return traffic.good_per_second + traffic.late_first_token_per_second +
         traffic.late_gaps_per_second + traffic.failed_per_second;
}

function checkGoodFraction({traffic}) {
  const missFraction = 1 - traffic.good_fraction;
  return {
    title: "Good requests",
    value: formatIfKnown(traffic.good_fraction, formatPercent),
    detail: `${formatCount(traffic.good_per_second)}/s good, ` +
            `${formatCount(traffic.failed_per_second)}/s failed`,
    severity: classifyMissFraction(missFraction),
    problem: `${formatPercent(missFraction)} of requests are refused, late or failed.`,
  };
}

function checkRefusals({traffic}) {
  const refusalRate = traffic.refused_per_second;
  const fraction = refusalRate / (refusalRate + traffic.accepted_per_second);
  return {
    title: "Refused (503)",
    value: Number.isNaN(fraction) ? "–" : formatPercent(fraction),
    detail: `${formatCount(refusalRate)}/s; over quota (429) ` +
            `${formatCount(traffic.throttled_per_second)}/s`,
    severity: classifyMissFraction(fraction),
    problem: `${formatCount(refusalRate)} requests/s get 503.`,
  };
}

function checkLatency({title, seconds, limitName, limitSeconds, lateFraction, symptom}) {
  const limit = formatIfKnown(limitSeconds || null, formatSeconds);
  return {
    title,
    value: formatIfKnown(seconds, formatSeconds),
    detail: `${limitName} ${limit}` + (lateFraction ? `; ${formatPercent(lateFraction)} late` : ""),
    severity: classifyMissFraction(lateFraction),
    problem: `${formatPercent(lateFraction)} of accepted requests ${symptom}.`,
  };
}

function checkFirstTokens({traffic}) {
  return checkLatency({
    title: "First token, p99",
    seconds: estimateQuantile(traffic.first_token_seconds, 0.99),
    limitName: "limit",
    limitSeconds: traffic.first_token_limit_seconds,
    lateFraction: traffic.late_first_token_per_second / sumEndedRates(traffic),
    symptom: "get their first token late",
  });
}

function checkTokenGaps({traffic}) {
  return checkLatency({
    title: "Token gap, p50",
    seconds: estimateQuantile(traffic.token_gap_seconds, 0.5),
    limitName: "mean limit",
    limitSeconds: traffic.gap_limit_seconds,
    lateFraction: traffic.late_gaps_per_second / sumEndedRates(traffic),
    symptom: "exceed a gap limit",
  });
}

// Stalled streams do not end, so no rate of requests shows them.
function checkOutput({traffic}, isStalled) {
  return {
    title: "Tokens/s",
    value: formatCount(traffic.tokens_per_second),
    detail: `${formatCount(traffic.stream_count)} streams`,
    severity: isStalled ? "critical" : traffic.tokens_per_second > 0 ? "good" : "unknown",
    problem: "Streams are open, but none receives tokens.",
  };
}

function checkLedger({nodes, ledger}) {
  const gateways = nodes.filter((node) => "is_ledger_available" in node);
  const failedCount = gateways.filter((node) => !node.is_ledger_available).length;
  const failedMembers = (ledger?.members ?? []).filter(
      (member) => !["primary", "standby"].includes(member.state) || !member.is_etcd_reachable);
  const makeCheck = (value, severity, problem) => ({
    title: "Ledger",
    detail: `${gateways.length - failedCount} of ${gateways.length} gateways can write`,
    value, severity, problem,
  });
  if (failedCount > 0) {
    const problem = `${failedCount} of ${gateways.length} gateways cannot write to the ledger` +
                    (ledger?.reason ? `: ${ledger.reason}.` : ".");
    return failedCount === gateways.length ? makeCheck("unavailable", "critical", problem)
                                           : makeCheck("degraded", "warning", problem);
  }
  if (ledger && !ledger.primary) {
    return makeCheck("no primary", "warning", `The ledger has no primary: ${ledger.reason}.`);
  }
  if (failedMembers.length > 0) {
    const names = failedMembers.map(({name, state, is_etcd_reachable: isEtcdReachable}) =>
        `${name} (${state}${isEtcdReachable ? "" : ", etcd unreachable"})`);
    return makeCheck("degraded", "warning", `Unhealthy ledger members: ${formatNames(names)}.`);
  }
  return gateways.length > 0 ? makeCheck("available", "good") : makeCheck("–", "unknown");
}

function checkNodes({nodes}) {
  const lostNodes = nodes.filter((node) => "stale_seconds" in node);
  const liveNodes = nodes.filter((node) => !("stale_seconds" in node));
  const missingRoles = ["orchestrator", "expert-host"].filter(
      (role) => !liveNodes.some((node) => node.role === role));
  const problems = missingRoles.map((role) => `No ${role} is reachable.`);
  if (lostNodes.length > 0) {
    const machines = formatNames([...new Set(lostNodes.map((node) => node.machine))]);
    problems.push(`Lost ${lostNodes.length} of ${nodes.length} nodes, on ${machines}.`);
  }
  const isolatedNodes = nodes.filter((node) => node.is_ledger_available && node.dependency_error);
  if (isolatedNodes.length > 0 && missingRoles.length === 0) {
    problems.push(`On gateway ${formatNames(isolatedNodes.map((node) => node.address))}, ` +
                  `${isolatedNodes[0].dependency_error}.`);
  }
  return {
    title: "Lost nodes",
    value: lostNodes.length,
    detail: `${liveNodes.length} of ${nodes.length} report`,
    severity: missingRoles.length > 0 ? "critical" : problems.length > 0 ? "warning" : "good",
    problem: problems.join(" "),
  };
}

function checkController({controller}) {
  return {
    title: "Controller",
    value: controller.is_leader ? "leading" : "no leader",
    detail: controller.address,
    severity: controller.is_leader ? "good" : "warning",
    problem: "No controller leads.",
  };
}

export class HealthMonitor {
  static #STALL_SECONDS = 3;
  #stallStartTime = null;

  // Returns the checks of a summary that arrived at `now`, in seconds.
  runChecks(summary, now) {
    const {stream_count: streamCount, tokens_per_second: tokenRate} = summary.traffic;
    this.#stallStartTime = streamCount > 0 && tokenRate === 0 ? this.#stallStartTime ?? now : null;
    const isStalled = now - (this.#stallStartTime ?? now) >= HealthMonitor.#STALL_SECONDS;
    return [checkGoodFraction(summary), checkRefusals(summary), checkFirstTokens(summary),
            checkTokenGaps(summary), checkOutput(summary, isStalled), checkLedger(summary),
            checkNodes(summary), checkController(summary)];
  }
}
