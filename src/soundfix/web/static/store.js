// The incidents on show: a page of history, kept up to date from the feed. No DOM and no network.
//
// The feed carries events. An incident heard only there is drawn at its sharpest event, whose ellipse holds
// by itself, until the service's own summary is fetched. A summary that may have lost an event is `stale`.

import { cautionsOf } from "./cautions.js";
import { ALERT_KINDS } from "./dom.js";
import { isNote, rulingMark } from "./verdicts.js";

const MAX_LIVE = 3000;
// Events farther apart than this are never one incident.
const APART_M = 150;
const PARTLY_LOCATED = { brief: "not all located", fact: ["Not located", "Some of its sounds have no position, and may have been made elsewhere"] };

/** An event's id is the cursor of its first line. */
export const idNumber = (id) => parseInt(id.slice(1), 36);

const isStanding = ({ status }) => status === "located" || status === "delayed";

class Incident {
  summary = null;
  events = new Map();

  constructor(id) {
    this.id = id;
  }

  /** Whether it has a position. If not, its `place` has only a region, and perhaps a rough area. */
  get isPlaced() {
    return this.place.status === "located";
  }

  /** Work out kind, place, firstS, lastS and their bounds, count, cautions, surest, unlocated, delayed, cursor and joined. */
  update() {
    const [summary, events] = [this.summary, [...this.events.values()]];
    const newer = events.filter((event) => !summary || Number(event.cursor) > Number(summary.cursor));
    const parts = [summary, ...newer].filter(Boolean);
    // As in the service, the place and the kind come from the located sounds, if there are any.
    const located = parts.filter(({ status }) => status === "located");
    const all = located.length ? located : parts;
    // A source may move on in small steps, so a later event that lies elsewhere replaces a sharper one.
    const agree = (a, b) =>
      Math.hypot(a.x - b.x, a.y - b.y) <= Math.hypot(a.ellipse.semi_major_m, b.ellipse.semi_major_m);
    const sharper = (a, b) => (b.ellipse.semi_major_m < a.ellipse.semi_major_m ? b : a);
    // A vehicle is where it was last heard.
    const later = (a, b) => (b.time >= (a.time ?? a.last_time) ? b : a);
    const isStill = (a, b) => a.sort !== "moving" && b.sort !== "moving" && agree(a, b);
    const better = (a, b) => (b.frame !== a.frame ? b : (isStill(a, b) ? sharper : later)(a, b));
    this.place = all.reduce(located.length ? better : later);
    // As in the service, the newest shot or saw names it, or else the newest lasting sound, or else the newest.
    const newestFirst = all.toSorted((a, b) => Number(b.cursor) - Number(a.cursor));
    this.kind = (newestFirst.find(({ kind }) => ALERT_KINDS.includes(kind)) ?? newestFirst.find(({ sort }) => sort) ?? newestFirst[0]).kind;
    this.firstS = Math.min(...all.map((each) => each.first_time ?? each.time));
    // A located incident's summary has neither the times nor the areas of its sounds that have no position.
    this.unlocated = located.length ? events.filter(({ status }) => status === "delayed") : [];
    this.lastS = Math.max(...[...all, ...this.unlocated].map((each) => each.last_time ?? each.time));
    const isNew = (event) => !summary || idNumber(event.event) > Number(summary.cursor);
    this.earliestS = Math.min(this.firstS, ...all.map((each) => each.time_earliest ?? Infinity));
    this.latestS = Math.max(this.lastS, ...all.map((each) => each.time_latest ?? -Infinity));
    this.count = (summary?.events ?? 0) + newer.filter(isNew).length;
    // One sound that is beyond doubt settles what the incident is.
    const alike = all.filter((each) => each.kind === this.kind);
    const doubts = alike.map((each) => each.may_be);
    this.surest = alike.reduce((a, b) => ((b.confidence ?? 0) >= (a.confidence ?? 0) ? b : a), {});
    this.cautions = cautionsOf({
      ...this.place,
      may_be: doubts.every(Boolean) && doubts.at(-1),
      may_repeat: all.some((each) => each.possible_repeats || each.may_repeat),
    });
    if (this.unlocated.length || summary?.unlocated_events) this.cautions.push(PARTLY_LOCATED);
    this.delayed = (!summary || summary.delayed === true) && newer.every((event) => event.delayed);
    this.cursor = newer.reduce(
      (a, b) => (Number(b.cursor) > Number(a.cursor) ? b : a),
      summary ?? newer[0],
    ).cursor;
    this.joined = Math.max(...parts.map((each) => each.joined ?? Number(each.joined_cursor ?? 0)));
  }
}

export class Store {
  incidents = new Map();
  /** Events that have neither a position nor an incident yet, by id. */
  unlocated = new Map();
  /** The summary of each incident that has no sounds any more, once that has been fetched.
   *
   * Its status is "unknown" if the service has none for this token, or "elsewhere" if the feed has said why.
   */
  unplaced = new Map();
  /** Ids of incidents whose summary should be fetched again. */
  stale = new Set();
  /** Whether older incidents have been dropped to keep the page light. */
  trimmed = false;
  /** The incident whose summary is on its way, and may be overtaken by a line. */
  asking = null;
  #incidentOf = new Map();
  /** The incidents that the feed has put in another section. A summary that was on its way cannot undo that. */
  #elsewhere = new Set();
  #marks = new Map();
  /** By incident, one that may have taken over its sounds, and with them its marks. */
  #heirs = new Map();

  /** An incident's marks, oldest first. */
  marksOf(id) {
    return this.#marks.get(id) ?? [];
  }

  /** Those of its marks that are more than notes. */
  verdictsOf(id) {
    return this.marksOf(id).filter((mark) => !isNote(mark));
  }

  /** What a mark must cover of an incident, which may have been withdrawn. It is undefined if that is not known. */
  soundsOf(id) {
    const { cursor, last_time: lastS } = this.unplaced.get(id) ?? {};
    return this.incidents.get(id) ?? (cursor && { id, cursor, lastS, joined: 0 });
  }

  /** The mark that gives an incident its verdict. */
  rulingMark(id) {
    return rulingMark(this.marksOf(id), this.soundsOf(id) ?? { id, joined: 0 });
  }

  addMark(mark, id = mark.incident) {
    const marks = this.marksOf(id);
    if (marks.some((each) => JSON.stringify(each) === JSON.stringify(mark))) return;
    // They may come in any order, and the service's own is fetched with the summary.
    this.#marks.set(id, marks.toSpliced(marks.findLastIndex((each) => each.time <= mark.time) + 1, 0, mark));
    if (marks.length && this.incidents.has(id)) this.stale.add(id);
    if (this.#heirs.has(id)) this.stale.add(this.#heirs.get(id));
  }

  /** Take an incident over from the store that this one replaces, unless it has it already. */
  carryOver(id, earlier) {
    const incident = earlier.incidents.get(id);
    if (id === null || this.incidents.has(id) || this.unplaced.has(id)) return;
    if (incident) this.incidents.set(id, incident);
    else if (earlier.unplaced.has(id)) this.unplaced.set(id, earlier.unplaced.get(id));
    for (const line of incident?.events.values() ?? []) {
      this.#incidentOf.set(line.event, id);
      // This store's feed may begin after its next revision, so it stands only until a summary comes.
      line.carried = true;
    }
    for (const mark of earlier.marksOf(id)) this.addMark(mark, id);
    this.stale.add(id);
  }

  /** Return these incidents, and the sounds with no position, as plain data for `restore`. */
  save(incidents) {
    const save = ({ id, summary, events }) => ({ summary, lines: [...events.values()], marks: this.marksOf(id), id });
    return { incidents: incidents.map(save), unlocated: [...this.unlocated.values()] };
  }

  restore({ incidents, unlocated }) {
    for (const { id, summary, lines, marks } of incidents) {
      const incident = Object.assign(this.#incident(id), { summary });
      for (const line of lines) incident.events.set(line.event, line);
      this.#marks.set(id, marks);
      this.#settle(incident);
    }
    for (const line of unlocated) this.unlocated.set(line.event, line);
  }

  /** One that `isFresh` was asked for after the last, so it is newer even if its newest event has left. */
  addSummary(summary, isFresh = false) {
    const incident = this.#incident(summary.incident);
    // The service's order is the one that counts, and its list lacks only marks that are newer still.
    const known = this.marksOf(incident.id);
    this.#marks.set(incident.id, summary.marks ?? []);
    for (const mark of known) this.addMark(mark, incident.id);
    const leftNoEvents = !isStanding(summary);
    if (leftNoEvents) this.unplaced.set(incident.id, summary);
    else this.unplaced.delete(incident.id);
    if (!leftNoEvents && !isFresh && Number(summary.cursor) < Number(incident.summary?.cursor)) return;
    incident.summary = leftNoEvents ? null : summary;
    for (const line of [...incident.events.values()].filter((each) => each.carried)) {
      incident.events.delete(line.event);
      this.#incidentOf.delete(line.event);
    }
    this.#settle(incident);
  }

  /** The service does not know the incident, or does not show it to this token. */
  dropSummary(id) {
    this.addSummary({ incident: id, status: this.#elsewhere.has(id) ? "elsewhere" : "unknown" });
  }

  addLine(line) {
    const before = this.incidents.get(this.#incidentOf.get(line.event));
    const isFirstSeen = !this.incidents.has(line.incident);
    const after = isStanding(line) && line.incident ? this.#incident(line.incident) : undefined;
    // An incident that began before this sound may have a position that the page has not loaded.
    if (after && isFirstSeen && line.status === "delayed" && idNumber(after.id) < idNumber(line.event)) this.stale.add(after.id);
    const formerId = before?.id ?? this.unlocated.get(line.event)?.incident ?? line.incident;
    this.unlocated.delete(line.event);
    if (line.status === "delayed" && !after) this.unlocated.set(line.event, line);
    line.joined = (before === after && before?.events.get(line.event).joined) || Number(line.cursor);
    const asked = this.incidents.get(this.asking);
    if (line.revision > 1 && asked && (asked === before || asked.summary?.last_event === line.event))
      this.stale.add(asked.id);
    if (line.revision > 1) this.#doubtSummariesOf(line, before);
    if (before && before !== after) {
      this.#passMarks(before.id, line);
      before.events.delete(line.event);
      this.#incidentOf.delete(line.event);
      this.#settle(before);
    }
    if (after) {
      after.events.set(line.event, line);
      this.#incidentOf.set(line.event, after.id);
      this.#settle(after);
      this.unplaced.delete(after.id);
      this.#elsewhere.delete(after.id);
    }
    if (line.elsewhere && formerId && !this.incidents.has(formerId)) {
      this.#elsewhere.add(formerId);
      this.unplaced.set(formerId, { status: "elsewhere" });
    }
  }

  /** Forget what was last heard before this time, but for the incident `kept`. Return the rest, newest first. */
  newestSince(sinceS, bounded, kept) {
    const sorted = [...this.incidents.values()].sort((a, b) => b.lastS - a.lastS);
    while (sorted.length && (sorted.at(-1).lastS < sinceS || (bounded && sorted.length > MAX_LIVE))) {
      const old = sorted.pop();
      if (old.id === kept) continue;
      this.trimmed ||= old.lastS >= sinceS;
      for (const event of old.events.keys()) this.#incidentOf.delete(event);
      this.incidents.delete(old.id);
    }
    for (const line of this.unlocated.values()) if (line.time < sinceS) this.unlocated.delete(line.event);
    return sorted;
  }

  #incident(id) {
    if (!this.incidents.has(id)) this.incidents.set(id, new Incident(id));
    return this.incidents.get(id);
  }

  #settle(incident) {
    if (incident.summary || incident.events.size) incident.update();
    else this.incidents.delete(incident.id);
  }

  /** An event has changed. Unless its incident is `known`, it may have been in any summary near it. */
  #doubtSummariesOf(line, known) {
    for (const incident of known ? [known] : [...this.incidents.values()]) {
      const { id, summary } = incident;
      if (!summary || Number(line.cursor) <= Number(summary.cursor)) continue;
      const [number, hasNoPlace] = [idNumber(line.event), summary.status === "delayed"];
      if (summary.events === 1 && (hasNoPlace ? number === idNumber(id) : summary.last_event === line.event)) {
        // It was of this event alone.
        if (id === line.incident && isStanding(line)) line.joined = Number(summary.joined_cursor);
        incident.summary = null;
        this.#passMarks(id, line);
        if (id !== line.incident || !isStanding(line)) this.#settle(incident);
      } else if (number <= Number(summary.cursor)) {
        const during = summary.first_time - 1 <= line.time && line.time <= summary.last_time + 1;
        const near = during && (hasNoPlace || Math.hypot(summary.x - line.x, summary.y - line.y) < APART_M);
        // A sound that has gone to another section comes with no time and no place.
        const among = line.elsewhere && idNumber(id) <= number && (hasNoPlace || number <= idNumber(summary.last_event));
        if (known || near || among || id === line.incident) this.stale.add(id);
        if (near) this.#passMarks(id, line);
      }
    }
  }

  /** Only the service knows whether an incident's marks go with a sound that leaves it. */
  #passMarks(id, line) {
    const heir = isStanding(line) ? line.incident : this.#incidentOf.get(line.merged_into);
    if (!heir || heir === id) return;
    this.#heirs.set(id, heir);
    if (this.marksOf(id).length) this.stale.add(heir);
  }
}
