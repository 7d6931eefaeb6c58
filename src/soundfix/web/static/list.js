// The list of incidents. A row that the ranger may be about to tap never moves: new ones wait behind a button,
// and one that ends leaves a gap. A finger gives no warning of its coming, so on a touch screen that is always so.

import { nowS } from "./api.js";
import { cautionsOf } from "./cautions.js";
import { byId, capital, coordinates, duration, fill, item, metres, moment, plural, toneOf } from "./dom.js";
import { decides, wordsOf } from "./verdicts.js";

const MAX_UNLOCATED_ROWS = 10;
// A mouse that has moved this recently may be on its way to a row.
const REACH_MS = 2000;

export class IncidentList {
  /** The ids on show, of incidents and of events that are not located yet. */
  #listed = [];
  #movedMs = -Infinity;
  #onTap;

  /** `onTap` is given an incident's id. `onChange` draws the page again. */
  constructor(onTap, onChange) {
    this.#onTap = onTap;
    addEventListener("pointermove", () => (this.#movedMs = performance.now()), { passive: true });
    document.addEventListener("visibilitychange", () => this.release());
    byId("newer").onclick = () => {
      this.release();
      byId("incidents").scrollTop = 0;
      onChange();
    };
  }

  /** Let the rows take their right places when they are next drawn. */
  release() {
    this.#listed = [];
  }

  /** `incidents` are newest first, and `live` says whether times are given as ages. */
  render(store, incidents, unlocated, live) {
    const newestUnlocated = unlocated.toSorted((a, b) => b.time - a.time).slice(0, MAX_UNLOCATED_ROWS);
    const wanted = [...newestUnlocated.map((line) => line.event), ...incidents.map(({ id }) => id)];
    const rowOf = (id) => {
      const [line, incident] = [store.unlocated.get(id), store.incidents.get(id)];
      if (incident) return this.#row(store, incident, live);
      return line ? unlocatedRow(line) : item({ tone: "silent", title: "No longer listed" });
    };
    if (!this.#isHeld() || !this.#listed.some((id) => wanted.includes(id))) this.#listed = wanted;
    const numNew = wanted.filter((id) => !this.#listed.includes(id)).length;
    Object.assign(byId("newer"), { hidden: !numNew, textContent: `Show ${numNew} new` });
    const rows = this.#listed.map(rowOf);
    rows.forEach((row, index) => (row.dataset.id = this.#listed[index]));
    fill(byId("list"), rows);
  }

  #isHeld() {
    const list = byId("list");
    if (matchMedia("(any-pointer: coarse)").matches || list.matches(":hover")) return true;
    return performance.now() - this.#movedMs < REACH_MS || byId("incidents").scrollTop > list.offsetTop;
  }

  #row(store, incident, live) {
    const { id, kind, place, count } = incident;
    const verdict = store.rulingMark(id)?.verdict;
    const last = wordsOf(store.marksOf(id).filter(decides)).at(-1);
    const past = last !== verdict && (last === "false" ? "new since false" : last !== "seen" && verdict === "seen" && last);
    const where = incident.isPlaced ? `${coordinates(place)} · within ${metres(place.ellipse.semi_major_m)}` : roughly(place);
    return item({
      tone: toneOf(kind),
      title: capital(kind) + (count > 1 ? ` ×${count}` : ""),
      tags: [incident.delayed && "delayed", verdict, past, store.marksOf(id).some(({ note }) => note) && "note"],
      aside: live ? `${duration(nowS() - incident.lastS)} ago` : moment(incident.lastS),
      text: withCautions(where, incident.cautions),
      onClick: () => this.#onTap(id),
    });
  }
}

/** A narrow row is cut short, so the cautions come first. */
const withCautions = (where, cautions) => (cautions.length ? `⚠ ${cautions.map(({ brief }) => brief).join(", ")} · ${where}` : where);

function roughly({ region, region_bbox: area }) {
  const where = region !== "unplaced" ? ` in region ${region}` : area ? " in the dashed area" : "";
  return `Heard${where}, not located yet`;
}

function unlocatedRow(line) {
  const { kind, time } = line;
  const text = withCautions(roughly(line), cautionsOf(line));
  const aside = `${duration(nowS() - time)} ago`;
  return item({ tone: toneOf(kind), title: capital(kind), tags: ["delayed"], aside, text });
}

export const countOf = (incidents, unlocated) =>
  plural(incidents.length, "incident") +
  (unlocated.length ? `, and ${plural(unlocated.length, "sound")} not located yet` : "");
