// Requests to the serving node. The credential is kept for the life of the tab, and is sent only in a header.

const CREDENTIAL_KEY = "vatline.credential";
const REQUEST_TIMEOUT_MS = 15_000;

export class AuthenticationError extends Error {}

export function hasCredential() {
  return sessionStorage.getItem(CREDENTIAL_KEY) !== null;
}

/** @param {string | null} credential */
export function setCredential(credential) {
  if (credential === null) sessionStorage.removeItem(CREDENTIAL_KEY);
  else sessionStorage.setItem(CREDENTIAL_KEY, credential);
}

/** @param {string} path @param {"GET" | "POST"} method @returns {Promise<any>} */
export async function fetchDocument(path, method = "GET") {
  // A credential is ASCII. The encoding only keeps a mistyped one from being an invalid header.
  const headers = { authorization: `Bearer ${encodeURI(sessionStorage.getItem(CREDENTIAL_KEY) ?? "")}` };
  const response = await fetch(`api/${path}`, {
    method,
    headers,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() =>
    Promise.reject(new Error(`${location.host} does not answer. Every other node serves the same console.`)),
  );
  if (response.status === 401) throw new AuthenticationError("This is not the cluster's operator credential.");
  if (response.ok) return response.json();
  const isJson = response.headers.get("content-type") === "application/json";
  throw new Error(isJson ? (await response.json()).error.message : await response.text());
}
