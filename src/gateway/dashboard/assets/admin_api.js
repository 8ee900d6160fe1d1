// Reads the gateway's admin endpoints.

const REQUEST_TIMEOUT_MS = 4000;
const MAX_HEADER_BYTES = 16384;
const LONG_KEY_MESSAGE = "The admin key is not valid: it is too long for an HTTP header.";

export class InvalidKeyError extends Error {}

function describeInvalidKey(adminKey, match = /[^ -~]/u.exec(adminKey)) {
  if (!match) return "The admin key is not valid.";
  const codePoint = match[0].codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  return `The admin key is not valid: character ${match.index + 1} is ${match[0]} (U+${codePoint}).`;
}

// Throws an InvalidKeyError if no HTTP header can carry the key.
export function validateKey(adminKey) {
  const match = /[\x00-\x08\x0a-\x1f\x7f]/u.exec(adminKey);
  if (match) throw new InvalidKeyError(describeInvalidKey(adminKey, match));
  if (new Blob([adminKey]).size > MAX_HEADER_BYTES) throw new InvalidKeyError(LONG_KEY_MESSAGE);
}

// The message of any error is a sentence for the operator.
export async function fetchJson(path, adminKey) {
  // fetch() takes a header as one character per byte.
  const keyBytes = String.fromCharCode(...new TextEncoder().encode(adminKey));
  const response = await fetch(path, {
    headers: {Authorization: `Bearer ${keyBytes}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new Error(`The gateway at ${location.host} does not answer.`);
  });
  if ([401, 403].includes(response.status)) throw new InvalidKeyError(describeInvalidKey(adminKey));
  if (response.status === 431) throw new InvalidKeyError(LONG_KEY_MESSAGE);
  const body = await response.json().catch(() => null);
  if (response.ok && body) return body;
  const reason = body?.error?.message ?? `HTTP ${response.status} without a complete JSON body`;
  throw new Error(`Cannot read the status: ${reason}.`);
}
