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
