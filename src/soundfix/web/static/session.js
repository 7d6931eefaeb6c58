// Who is signed in. The token is shared by the browser's tabs, but each page keeps the one that it began with,
// and begins again when that changes. So nothing that was fetched or typed under one token passes to the next.

const TOKEN_KEY = "soundfix-token";
const SIGN_IN_KEY = "soundfix-sign-in";
const CAUSE_KEY = "soundfix-sign-in-cause";
const CURSOR_KEY = "soundfix-cursor";
const STORE_PREFIX = "soundfix-kept-";
const CHECK_TIMEOUT_MS = 4000;

// crypto.randomUUID needs HTTPS.
export const randomKey = () => crypto.getRandomValues(new Uint32Array(6)).join("-");

/** This page's token, or null; its digest; an id that changes at each signing in or out; and its label, once known. */
export const session = { token: null, tokenDigest: null, id: null, label: null };

/** 32 bits of FNV-1a tell a site's tokens apart, and are too few to give one away. crypto.subtle needs HTTPS. */
const digestOf = (token) => [...token].reduce((sum, each) => Math.imul(sum ^ each.charCodeAt(0), 16777619), 2166136261);
const isCurrent = () => localStorage.getItem(SIGN_IN_KEY) === session.id;

/** Take up the token that the browser holds, and start afresh whenever any tab changes it. */
export function beginSession() {
  Object.assign(session, { token: localStorage.getItem(TOKEN_KEY), id: localStorage.getItem(SIGN_IN_KEY) });
  session.tokenDigest = digestOf(session.token ?? "");
  forgetEarlierSignIns();
  // A tab that was frozen, or kept for the Back button, gets no storage events.
  for (const event of ["storage", "pageshow", "visibilitychange"])
    addEventListener(event, () => isCurrent() || restart());
}

function forgetEarlierSignIns() {
  const isStale = (name) => name.startsWith(STORE_PREFIX) && name !== STORE_PREFIX + localStorage.getItem(SIGN_IN_KEY);
  globalThis.caches?.keys().then((names) => names.filter(isStale).forEach((name) => caches.delete(name)));
  for (const key of Object.keys(sessionStorage).filter((each) => each.startsWith("soundfix-")))
    if (JSON.parse(sessionStorage.getItem(key)).signIn !== localStorage.getItem(SIGN_IN_KEY)) sessionStorage.removeItem(key);
}

function restart() {
  forgetEarlierSignIns();
  document.body.hidden = true;
  location.reload();
}

/** Sign out of every tab. The cause is shown where the next token is asked for. */
export function signOut(cause = "") {
  // An answer to the old token may come after another tab has signed in with a new one.
  if (isCurrent()) {
    localStorage.removeItem(TOKEN_KEY);
    localStorage.setItem(CAUSE_KEY, cause);
    localStorage.setItem(SIGN_IN_KEY, randomKey());
  }
  restart();
}

export const causeOfSignOut = () => localStorage.getItem(CAUSE_KEY) ?? "";

/** Keep a token, without the quotes and unseen characters that come with pasting.
 *
 * It replaces another only once the node has accepted it. Return whether it is kept.
 */
export async function keepToken(pasted) {
  const [token, present] = [pasted.replace(/[^!-~]|["'`]/g, ""), localStorage.getItem(TOKEN_KEY)];
  if (token === present) return true;
  if (present !== null) {
    const headers = { Authorization: `Bearer ${token}` };
    const options = { headers, signal: AbortSignal.timeout(CHECK_TIMEOUT_MS) };
    if (!(await fetch("v1/nodes", options).catch(() => null))?.ok) return false;
  }
  localStorage.removeItem(CAUSE_KEY);
  localStorage.setItem(TOKEN_KEY, token);
  localStorage.setItem(SIGN_IN_KEY, randomKey());
  return true;
}

/** Keep something for this tab's next page, if that has the same token. */
export function remember(name, value) {
  if (isCurrent()) sessionStorage.setItem(`soundfix-${name}`, JSON.stringify({ signIn: session.id, value }));
}

export const recall = (name) => JSON.parse(sessionStorage.getItem(`soundfix-${name}`))?.value;

/** Keep the feed's cursor for a tab that is opened later with the same token. */
export const rememberCursor = (after) => localStorage.setItem(CURSOR_KEY, JSON.stringify({ signIn: session.id, after }));

export function recallCursor() {
  const { signIn, after } = JSON.parse(localStorage.getItem(CURSOR_KEY)) ?? {};
  return signIn === session.id ? after : undefined;
}

/** Keep something for every tab that opens with no network, until the ranger signs out. That needs HTTPS. */
export async function keepFileForOffline(name, file) {
  if (!isSecureContext || !isCurrent()) return;
  // A browser that has no room for it still works while it has a network.
  await (await caches.open(STORE_PREFIX + session.id)).put(`kept/${name}`, file).catch(() => {});
}

export async function keptFileForOffline(name) {
  return isSecureContext ? caches.match(`kept/${name}`, { cacheName: STORE_PREFIX + session.id }) : undefined;
}

export const keepForOffline = (name, value) => keepFileForOffline(name, Response.json(value));
export const keptForOffline = async (name) => (await keptFileForOffline(name))?.json();
