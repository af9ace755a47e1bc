// Requests to the node that served this page.

const REQUEST_TIMEOUT_MS = 5000;
// An operation waits for the running epoch and then for its own.
const OPERATION_TIMEOUT_MS = 120000;

export const TOKEN_KEY = "acfl-token";

// A reply whose status is not 2xx. code is that of its problem document, if it has one.
class ReplyError extends Error {
  constructor(status, { code, detail = `HTTP ${status}` }) {
    super(detail);
    this.code = code;
    this.status = status;
    this.isTokenRefused = [401, 403].includes(status);
  }
}

export async function requestPath(path, { token, timeout = REQUEST_TIMEOUT_MS, ...options } = {}) {
  token ||= sessionStorage.getItem(TOKEN_KEY);
  const reply = await fetch(`..${path}`, {
    ...options, headers: token ? { Authorization: `Bearer ${token}` } : {}, signal: AbortSignal.timeout(timeout),
  });
  if (reply.ok) return reply;
  const isProblem = reply.headers.get("Content-Type")?.startsWith("application/problem+json");
  throw new ReplyError(reply.status, isProblem ? await reply.json() : {});
}

export async function requestJson(path, options) {
  return (await requestPath(path, options)).json();
}

export async function searchGroups(text) {
  return (await requestJson(`/v1/groups/search?${new URLSearchParams({ text })}`)).groups;
}

// An empty token selects the one that was entered at sign-in.
export function sendOperation(operation, token) {
  const body = new Blob([JSON.stringify(operation)], { type: "application/json" });
  return requestJson("/v1/operations", { method: "POST", body, token, timeout: OPERATION_TIMEOUT_MS });
}
