// Returns a quantile of a histogram by linear interpolation, or null if it is empty.
export function estimateQuantile({upper_bounds: upperBounds, bucket_counts: counts}, quantile) {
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
