// Recent quantiles of a cumulative histogram that every gateway reports.

const WINDOW_SAMPLE_COUNT = 5;

export class LatencyWindow {
  #fieldName;
  #history = [];  // Each entry maps a gateway's address to its histogram.

  constructor(fieldName) {
    this.#fieldName = fieldName;
  }

  // Returns a value for each of `quantiles`, or nulls if the window has no observation.
  update(gatewayNodes, quantiles) {
    const latest = new Map(
        gatewayNodes.map((node) => [node.address, node.gateway[this.#fieldName]]));
    this.#history = [...this.#history.slice(-WINDOW_SAMPLE_COUNT), latest];
    const counts = [];
    let upperBounds = [];
    for (const [address, histogram] of latest) {
      const oldCounts = this.#history[0].get(address)?.bucket_counts;
      const increases = histogram.bucket_counts.map((count, index) => count - oldCounts?.[index]);
      // Skips a gateway that is new or has restarted.
      if (increases.length === 0 || !increases.every((increase) => increase >= 0)) continue;
      increases.forEach((increase, index) => counts[index] = (counts[index] ?? 0) + increase);
      upperBounds = histogram.upper_bounds;
    }
    return quantiles.map((quantile) => interpolateQuantile(upperBounds, counts, quantile));
  }
}

function interpolateQuantile(upperBounds, counts, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = upperBounds[index - 1] ?? 0;
      return lowerBound + ((upperBounds[index] ?? lowerBound) - lowerBound) * rank / count;
    }
    rank -= count;
  }
  return null;
}
