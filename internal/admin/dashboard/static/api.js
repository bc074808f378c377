// Calls the admin API. URLs are relative, so the page also works under a reverse proxy's path prefix.

const TIMEOUT_MILLISECONDS = 3000;
const SECRET_KEY = "lengthwise.secret";

export const hasSecret = () => sessionStorage.getItem(SECRET_KEY) !== null;
export const clearSecret = () => sessionStorage.removeItem(SECRET_KEY);

/** Stores the UTF-8 bytes of secret, because a header value is a byte string. */
export function storeSecret(secret) {
  sessionStorage.setItem(SECRET_KEY, String.fromCharCode(...new TextEncoder().encode(secret.trim())));
}

/** Rejects with an Error whose status is the HTTP status, if there was a response. */
async function fetchJSON(path) {
  const headers = hasSecret() ? { Authorization: `Bearer ${sessionStorage.getItem(SECRET_KEY)}` } : {};
  const response = await fetch(`admin/v1/${path}`, { headers, signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) }).catch((cause) => {
    throw new Error(cause.name === "TimeoutError" ? `no response within ${TIMEOUT_MILLISECONDS / 1000} s` : "the connection failed", { cause });
  });
  const body = await response.json().catch(() => null);
  if (response.ok && body) return body;
  throw Object.assign(new Error(body?.error?.message ?? `HTTP status ${response.status} without a JSON body`), { status: response.status });
}

export const fetchStatus = () => fetchJSON("status");
export const fetchTimeline = (id) => fetchJSON(`requests/${encodeURIComponent(id)}`);
export const fetchPaused = (model) => fetchJSON(`paused?model=${encodeURIComponent(model)}`);
