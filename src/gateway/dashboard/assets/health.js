// The health checks behind the verdict. Each has a title, a value, a detail, a severity and, from
// "warning" up, a sentence that states the problem. docs/monitoring.md lists the thresholds.

import {formatCount, formatIfKnown, formatNames, formatPercent, formatSeconds} from "./format.js";
import {estimateQuantile} from "./latency.js";

const WARNING_MISS_FRACTION = 0.01;
const CRITICAL_MISS_FRACTION = 0.1;
const MAX_GAP_SECONDS = 0.5;
const MAX_WINDOW_SECONDS = 10;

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

// Returns NaN if all are unknown.
function getMaxKnown(...values) {
  const knownValues = values.filter(Number.isFinite);
  return knownValues.length > 0 ? Math.max(...knownValues) : NaN;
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
    limitName: "short prompts' limit",
    limitSeconds: traffic.first_token_limit_seconds,
    lateFraction: getMaxKnown(traffic.late_first_token_per_second / sumEndedRates(traffic),
                              traffic.late_first_token_fraction),
    symptom: "get their first token late",
  });
}

// Estimates the fraction of the window's requests, open ones included, that had too long a gap.
function estimateLongGapFraction(traffic) {
  const {upper_bounds: upperBounds, bucket_counts: counts} = traffic.token_gap_seconds;
  const limitSeconds = Math.max(MAX_GAP_SECONDS, traffic.gap_limit_seconds);
  const longGapCount = counts.reduce(
      (sum, count, index) => sum + (upperBounds[index - 1] >= limitSeconds ? count : 0), 0);
  const requestCount = traffic.stream_count + MAX_WINDOW_SECONDS * sumEndedRates(traffic);
  return counts.some(Boolean) ? Math.min(longGapCount / requestCount, 1) : NaN;
}

function checkTokenGaps({traffic}) {
  const {mean_gap_seconds: seconds, gap_limit_seconds: limitSeconds} = traffic;
  const check = checkLatency({
    title: "Token gap, mean",
    seconds,
    limitName: "mean limit",
    limitSeconds,
    lateFraction: getMaxKnown(traffic.late_gaps_per_second / sumEndedRates(traffic),
                              estimateLongGapFraction(traffic)),
    symptom: "exceed a gap limit",
  });
  if (check.severity === "critical" || !(limitSeconds > 0 && seconds > limitSeconds)) return check;
  return {...check, severity: "critical",
          problem: `The mean gap between tokens is ${formatSeconds(seconds)}.`};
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
    const machines = formatNames(
        [...new Set(lostNodes.map((node) => node.machine || node.address))]);
    problems.push(`Lost ${lostNodes.length} of ${nodes.length} nodes, on ${machines}.`);
  }
  const restartedNodes = liveNodes.filter((node) => "restart_age_seconds" in node);
  if (restartedNodes.length > 0) {
    const names = formatNames(restartedNodes.map((node) => `${node.role} ${node.address}`));
    problems.push(`Restarted after a failure: ${names}.`);
  }
  const isolatedNodes = nodes.filter((node) => node.is_ledger_available && node.dependency_error);
  if (isolatedNodes.length > 0 && missingRoles.length === 0) {
    problems.push(`On gateway ${formatNames(isolatedNodes.map((node) => node.address))}, ` +
                  `${isolatedNodes[0].dependency_error}.`);
  }
  return {
    title: "Lost nodes",
    value: lostNodes.length + restartedNodes.length,
    detail: `${liveNodes.length} of ${nodes.length} report` +
            (restartedNodes.length > 0 ? `; ${restartedNodes.length} restarted` : ""),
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
    const {tokens_per_second: tokenRate} = summary.traffic;
    const streamCount = summary.traffic.generating_stream_count;
    this.#stallStartTime = streamCount > 0 && tokenRate === 0 ? this.#stallStartTime ?? now : null;
    const isStalled = now - (this.#stallStartTime ?? now) >= HealthMonitor.#STALL_SECONDS;
    return [checkGoodFraction(summary), checkRefusals(summary), checkFirstTokens(summary),
            checkTokenGaps(summary), checkOutput(summary, isStalled), checkLedger(summary),
            checkNodes(summary), checkController(summary)];
  }
}
