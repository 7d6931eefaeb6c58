// What the forms for ties and for test sounds share: the phone's own position, and saving an edit.

import { say } from "./dom.js";

const POSITION_TIMEOUT_MS = 30000;
/** A removed row keeps its place for this long, so that a second tap does not land on the next one. */
const LINGER_MS = 2500;

/** Return the phone's `lat`, `lon` and `accuracy` as a form holds them. */
export async function ownPosition() {
  if (!isSecureContext) throw new Error("A phone gives its position only to a page on HTTPS. Type it in.");
  const options = { enableHighAccuracy: true, timeout: POSITION_TIMEOUT_MS };
  const { coords } = await new Promise((resolve, reject) =>
    navigator.geolocation.getCurrentPosition(resolve, reject, options),
  ).catch((error) => {
    throw new Error(`The phone gave no position (${error.message}). Allow it, or type it in.`);
  });
  const [lat, lon] = [coords.latitude.toFixed(7), coords.longitude.toFixed(7)];
  return { lat, lon, accuracy: Math.max(Math.ceil(coords.accuracy), 1) };
}

/** Return a CSV file of one row, whose columns are the object's keys. */
export function csvOf(row) {
  const cells = Object.values(row).map((value) => `"${String(value).replaceAll('"', '""')}"`);
  return `${Object.keys(row).join()}\n${cells.join()}`;
}

/** A form's file is the page's own, so its lines mean nothing to the operator. */
export function withoutLine(error) {
  error.message = error.message.replace(/^line \d+: /, "");
  throw error;
}

/** Runs edits one after another, and says in `errorNode` why one failed. `doneNode` tells of an earlier one. */
export class Edits {
  #last = Promise.resolve();
  #errorNode;
  #doneNode;
  #noun;
  #page;

  constructor(page, errorNode, noun, doneNode) {
    [this.#page, this.#errorNode, this.#noun, this.#doneNode] = [page, errorNode, noun, doneNode];
  }

  queue(edit) {
    this.#last = this.#last.then(async () => {
      try {
        await edit();
        say(this.#errorNode, "");
      } catch (error) {
        const isUnsure = error.status === undefined || error.status >= 500;
        const advice = `Look at the ${this.#noun} before you try again.`;
        const unsure = `Not sure whether that was saved, as ${error.message}. ${advice}`;
        this.complain(isUnsure ? unsure : `Not saved: ${error.message}`);
      }
      this.#page.render();
    });
  }

  complain(text) {
    if (this.#doneNode) say(this.#doneNode, "");
    say(this.#errorNode, text);
    this.#errorNode.scrollIntoView({ block: "nearest" });
  }
}

/** Keeps a list's rows in their places while some are being removed, and for a moment after. */
export class Removals {
  #held = null;

  /** Return the rows to show, each with whether it is going. */
  shown(rows) {
    if (!this.#held?.numWaiting && performance.now() > this.#held?.untilMs) this.#held = null;
    return (this.#held?.rows ?? rows).map((row, index) => [row, this.#held?.going.has(index) ?? false]);
  }

  release() {
    this.#held = null;
  }

  /** Return an edit that runs `remove` for the shown row that reads so, or null if none is left. */
  begin(rows, index, text, remove) {
    const held = (this.#held ??= { rows, going: new Set(), numWaiting: 0, untilMs: 0 });
    // The list may have changed under a finger that was already down.
    if (JSON.stringify(held.rows[index]) !== text) index = held.rows.findIndex((row) => JSON.stringify(row) === text);
    if (index < 0 || held.going.has(index)) return null;
    held.going.add(index);
    held.numWaiting++;
    return () =>
      remove(held.rows[index])
        .catch((error) => {
          held.going.delete(index);
          throw error;
        })
        .finally(() => {
          held.numWaiting--;
          held.untilMs = performance.now() + LINGER_MS;
        });
  }
}
