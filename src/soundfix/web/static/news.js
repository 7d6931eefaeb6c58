// Which gunshots and chainsaws are new to the ranger. It has a memory of its own, so that what rings does not
// depend on what is listed. No DOM.

import { get } from "./api.js";
import { ALERT_KINDS, toneOf } from "./dom.js";
import { idNumber } from "./store.js";
import { inEffect, newestVerdict } from "./verdicts.js";

// A sound that is older than this when the site publishes it, such as a recording, is listed without an alarm.
const NEWS_S = 3600;
const MOST_UNSEEN = 200;
const MOST_KNOWN = 5000;

export class News {
  /** By event, the newest line of each sound that the ranger has not looked at. */
  unseen;
  #known;

  /** It takes what `save` gave. */
  constructor({ unseen = [], known = [] } = {}) {
    [this.unseen, this.#known] = [new Map(unseen), new Set(known)];
  }

  save() {
    return { unseen: [...this.unseen], known: [...this.#known] };
  }

  /** Take a line of the feed, and return whether it is news. `store` has the marks. */
  take(line, store) {
    return this.#note(line, store, line.published - line.time < NEWS_S);
  }

  /** Fetch what the feed has not brought since the time `heardS`, or more exactly since the cursor `after`.
   *
   * Call the result with the store to take it in, and to learn whether any of it is news.
   */
  async missed({ after, heardS }, ground) {
    const [since, earlier] = [heardS - NEWS_S, [...this.unseen.values()]];
    const lines = (await Promise.all(ALERT_KINDS.map((kind) => newestEvents({ since, kind, ...ground })))).flat();
    const isMissed = (line) => (after === undefined ? line.published > heardS : Number(line.cursor) > Number(after));
    return (store) => {
      const standing = new Set(lines.map(({ event }) => event));
      for (const { event, time } of earlier) if (time >= since && !standing.has(event)) this.unseen.delete(event);
      lines.sort((a, b) => a.time - b.time);
      for (const line of lines.filter((each) => !isMissed(each))) this.#note(line, store, false);
      return lines.filter((line) => isMissed(line) && this.#note(line, store, true)).length > 0;
    };
  }

  #note(line, store, isRecent) {
    if (line.status === "retracted" || toneOf(line.kind) === "other") {
      this.unseen.delete(line.event);
      return false;
    }
    const name = nameOf(line, store.marksOf(line.incident));
    const isNews = isRecent && !this.#known.has(name);
    this.#known.delete(name);
    trim(this.#known.add(name), MOST_KNOWN);
    const isAkin = ({ event, incident }) => event === line.event || (incident && incident === line.incident);
    if (isNews || [...this.unseen.values()].some(isAkin)) this.#keep(line);
    return isNews;
  }

  /** A saw keeps only its two newest lines, so that it crowds no shot out, and outlasts the retraction of one. */
  #keep(line) {
    const isOfSaw = (each) => toneOf(each.kind) === "chainsaw" && each.incident && each.incident === line.incident;
    this.unseen.set(line.event, { ...line, reports: undefined });
    for (const { event } of [...this.unseen.values()].filter(isOfSaw).slice(0, -2)) this.unseen.delete(event);
    trim(this.unseen, MOST_UNSEEN);
  }
}

/** Each shot is news when it is heard and when it is located. A saw is news once, and again if it outlasts False. */
function nameOf({ kind, event, incident, status }, marks) {
  if (toneOf(kind) === "gunshot" || !incident) return `${event} ${toneOf(kind)} ${status}`;
  const mark = newestVerdict(inEffect(marks));
  return `${incident} ${mark?.verdict === "false" && idNumber(event) > Number(mark.cursor) ? mark.time : status}`;
}

function trim(collection, most) {
  if (collection.size > most) collection.delete(collection.keys().next().value);
}

/** A section's pages may be empty though more follow. */
async function newestEvents(query) {
  const lines = [];
  for (let page; page !== null && lines.length < MOST_UNSEEN; ) {
    const { events, next } = await get("events", { ...query, order: "newest", limit: MOST_UNSEEN, page });
    lines.push(...events);
    page = next;
  }
  return lines;
}
