const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

export function formatCount(count) {
  return compactFormat.format(count);
}

export function formatBytes(byteCount) {
  return byteCount >= 1e9 ? `${formatCount(byteCount / 1e9)} GB`
                          : `${formatCount(byteCount / 1e6)} MB`;
}

export function formatSeconds(seconds) {
  return seconds >= 1 ? `${formatCount(seconds)} s` : `${formatCount(seconds * 1e3)} ms`;
}

export function formatAge(seconds) {
  return seconds < 120 ? `${Math.round(seconds)} s` : `${Math.round(seconds / 60)} min`;
}

export function formatPercent(fraction) {
  return `${Number((100 * fraction).toFixed(1))}%`;
}

// Lists up to four of `names`, which are the first of `totalCount`.
export function formatNames(names, totalCount = names.length) {
  const shownNames = names.slice(0, 4);
  const hiddenCount = totalCount - shownNames.length;
  return shownNames.join(", ") + (hiddenCount > 0 ? ` and ${hiddenCount} more` : "");
}

export function formatIfKnown(value, formatValue) {
  return value === null || value === undefined ? "–" : formatValue(value);
}
