// Calls to the node that served the page, and to the site's next node whenever one fails. The token travels
// only in a header, which is why the feed is read with fetch: EventSource cannot send one.

import { recall, remember, session } from "./session.js";

const KEEPALIVE_S = 1;
// A phone's link may stall briefly, so several keep-alives must be missed before the feed counts as lost.
const SILENCE_MS = 4000;
const BEHIND_S = 5;
const RETRY_MS = 1000;
const MOVE_EVERY_MS = 30000;
const CALL_TIMEOUT_MS = 60000;
/** For a small answer that is asked for again and again, where a request that hangs would hold up the next. */
export const BRIEF = { timeoutMs: SILENCE_MS };

export class Refusal extends Error {
  constructor(status, cause, mark) {
    super(cause);
    this.status = status;
    this.mark = mark;
  }
}

/** Whether a call may succeed if it is sent again. Any other refusal is of what was sent. */
export const isPassing = ({ status }) => status === undefined || status >= 500 || [401, 408, 429].includes(status);

let clockOffsetS = 0;

/** The time on the service's clock, which a phone's may be far from. */
export const nowS = () => Date.now() / 1000 + clockOffsetS;

/** Take up what this tab last learned from `status`, for a page that opens with no network. */
export function recallStatus() {
  const { urls = [], ...known } = recall("status") ?? {};
  ({ clockOffsetS = 0, label: session.label = null } = known);
  learnOfNodes(urls);
}

function learnOfNodes(urls) {
  if (bases.length === 1 && urls.includes(location.origin))
    bases.push(...urls.filter((url) => url !== location.origin).map((url) => `${url}/`));
}

// Where calls go. The first is in use. A page that came through a proxy knows only that way in.
let bases = [""];
const waiting = new Set();
/** Whether some node has said that it cannot serve, and none has served since. */
export let isUnavailable = false;

/** Turn to the next node if this one is still in use, and give up the calls that wait on it. */
function leave(base) {
  if (bases.length === 1 || bases[0] !== base) return;
  bases.push(bases.shift());
  for (const connection of waiting) connection.abort();
}

async function ask(path, options, connection) {
  const base = bases[0];
  const headers = { ...options.headers, Authorization: `Bearer ${session.token}` };
  waiting.add(connection);
  const response = await fetch(base + path, { ...options, headers, signal: connection.signal })
    .finally(() => waiting.delete(connection))
    .catch(() => {
      if (!connection.signal.aborted) leave(base);
      throw new Error("the site did not answer");
    });
  isUnavailable = response.status === 503;
  if (response.status === 503) leave(base);
  return response;
}

export async function call(path, query = {}, options = {}, connection = new AbortController()) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined && value !== null);
  const search = given.length ? `?${new URLSearchParams(given)}` : "";
  const response = await ask(`v1/${path}${search}`, options, connection);
  if (response.ok) return response;
  const failure = await response.json().catch(() => ({ error: response.statusText }));
  const refusal = new Refusal(response.status, failure.error, failure.mark);
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthorised", { detail: refusal }));
  throw refusal;
}

/** A change with a `key` takes effect once, however often it is sent. */
async function exchange(path, query, { key, timeoutMs = CALL_TIMEOUT_MS, ...options } = {}) {
  if (key) options.headers = { ...options.headers, "Idempotency-Key": key };
  const connection = new AbortController();
  const timeout = setTimeout(() => connection.abort(), timeoutMs);
  try {
    return await (await call(path, query, options, connection)).json();
  } finally {
    clearTimeout(timeout);
  }
}

export const get = (path, query, options) => exchange(path, query, options);
export const put = (path, body, query = {}, options = {}) =>
  exchange(path, query, { ...options, method: "PUT", body });
export const post = (path, body, query = {}, options = {}) =>
  exchange(path, query, { ...options, method: "POST", body });

/** The files that are on their way, each with its name and its bytes so far. */
export const saving = new Set();

/** Have the browser save an export, whose `format` is in the query. */
export async function save(path, query, download = `${path}.${query.format}`) {
  const file = { name: download, bytes: 0 };
  const count = (piece, queue) => ((file.bytes += piece.length), queue.enqueue(piece));
  const read = ({ body, headers }) => new Response(body.pipeThrough(new TransformStream({ transform: count })), { headers }).blob();
  saving.add(file);
  const href = URL.createObjectURL(await call(path, query).then(read).finally(() => saving.delete(file)));
  Object.assign(document.createElement("a"), { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), CALL_TIMEOUT_MS);
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export async function status() {
  const answer = await get("status", {}, BRIEF);
  session.label = answer.label;
  clockOffsetS = answer.now - Date.now() / 1000;
  remember("status", { clockOffsetS, label: answer.label, urls: answer.urls });
  learnOfNodes(answer.urls);
  return answer;
}

/** Follows the feed from a cursor until stopped, resuming by itself. */
export class Feed {
  isConnected = false;
  wasLive = false;
  /** The time up to which it has had every line. */
  heardS = nowS();
  /** Where the feed is known to have reached. While catching up, a keep-alive has an earlier cursor. */
  end = 0;
  #stopped = false;
  #connection = null;
  #movedMs = -Infinity;

  /** The listener has connected(), location(line), region(state), marks(), and gone() for an expired cursor. */
  constructor(after, filter, listener) {
    this.after = after;
    this.#run(filter, listener);
  }

  get live() {
    return this.isConnected && nowS() - this.heardS < BEHIND_S;
  }

  stop() {
    this.#stopped = true;
    this.#connection.abort();
  }

  async #run(filter, listener) {
    let failures = 0;
    while (!this.#stopped) {
      const base = bases[0];
      const connection = (this.#connection = new AbortController());
      let heardMs = performance.now();
      let isGone = false;
      const watchdog = setInterval(() => performance.now() - heardMs > SILENCE_MS && connection.abort(), 250);
      try {
        const query = { after: this.after, ...filter, marks: true, keepalive: KEEPALIVE_S };
        const response = await call("feed", query, {}, connection);
        failures = 0;
        listener.connected();
        for await (const events of batches(response)) {
          [this.isConnected, this.wasLive, heardMs] = [true, true, performance.now()];
          for (const event of events) this.#take(event, listener);
        }
      } catch (error) {
        if ((isGone = error.status === 410)) listener.gone();
      }
      clearInterval(watchdog);
      connection.abort();
      this.isConnected = false;
      // A node that refuses an expired cursor is sound, and the page is loading afresh from it.
      if (!this.#stopped && !isGone) leave(base);
      if (++failures >= bases.length || isGone) await sleep(RETRY_MS);
    }
  }

  #take(event, listener) {
    const [head, data] = event.split("\ndata: ");
    if (head.startsWith(": cursor ")) {
      this.after = head.slice(": cursor ".length);
      if (Number(this.after) >= this.end) this.heardS = nowS();
    } else if (head === ": lagging") {
      // The other nodes may be out of this phone's reach, so they are not tried again at once.
      if (bases.length === 1 || performance.now() - this.#movedMs < MOVE_EVERY_MS) return;
      this.#movedMs = performance.now();
      this.#connection.abort();
    } else if (head === "event: region") {
      listener.region(JSON.parse(data));
    } else if (head === "event: marks") {
      listener.marks();
    } else if (head.startsWith("id: ")) {
      this.after = head.slice("id: ".length);
      const line = JSON.parse(data);
      this.heardS = line.published;
      listener.location(line);
    }
  }
}

async function* batches(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    const events = (rest + piece.value).split("\n\n");
    rest = events.pop();
    yield events;
  }
}
