// The incidents on show: a page of history, kept up to date from the feed. No DOM and no network.
//
// The feed carries events. An incident heard only there is drawn at its sharpest event, whose ellipse holds
// by itself, until the service's own summary is fetched. A summary that may have lost an event is `stale`.

const MAX_LIVE = 3000;
// Events farther apart than this are never one incident.
const APART_M = 150;

class Incident {
  summary = null;
  events = new Map();

  constructor(id) {
    this.id = id;
  }

  /** Work out kind, place, firstS, lastS, count, delayed, cursor and lastEvent. */
  update() {
    const [summary, events] = [this.summary, [...this.events.values()]];
    const newer = events.filter((event) => !summary || Number(event.cursor) > Number(summary.cursor));
    const sharper = (a, b) =>
      b.frame !== a.frame || b.ellipse.semi_major_m < a.ellipse.semi_major_m ? b : a;
    // A vehicle is where it was last heard.
    const later = (a, b) => (b.time >= (a.time ?? a.last_time) ? b : a);
    const better = (a, b) => (a.sort === "moving" || b.sort === "moving" ? later : sharper)(a, b);
    const times = newer.map((event) => event.time);
    this.place = [...(summary ? [summary] : []), ...newer].reduce(better);
    this.kind = this.place.kind;
    this.firstS = Math.min(summary?.first_time ?? Infinity, ...times);
    this.lastS = Math.max(summary?.last_time ?? -Infinity, ...times);
    this.count = (summary?.events ?? 0) + times.filter((time) => !summary || time > summary.last_time).length;
    this.delayed = (!summary || summary.delayed === true) && newer.every((event) => event.delayed);
    this.cursor = newer.reduce(
      (a, b) => (Number(b.cursor) > Number(a.cursor) ? b : a),
      summary ?? newer[0],
    ).cursor;
    const ids = [summary?.last_event ?? "e0", ...events.map((event) => event.event)];
    this.lastEvent = ids.reduce((last, id) => Math.max(last, parseInt(id.slice(1), 36)), 0);
  }

  /** Whether no sound has joined since the mark was made. An event's id is the cursor of its first line. */
  isCoveredBy(mark) {
    return mark.cursor === undefined ? this.lastS <= mark.time : this.lastEvent <= Number(mark.cursor);
  }
}

export class Store {
  incidents = new Map();
  /** Events that were heard in a degraded region and have no position yet, by id. */
  unlocated = new Map();
  /** Ids of incidents whose summary should be fetched again. */
  stale = new Set();
  /** Whether older incidents have been dropped to keep the page light. */
  trimmed = false;
  #incidentOf = new Map();
  #marks = new Map();

  /** An incident's marks, oldest first. */
  marksOf(id) {
    return this.#marks.get(id) ?? [];
  }

  /** The newest mark that covers all of an incident's sounds. One with no cursor stands only while it is alone. */
  standingMark(id) {
    const marks = this.marksOf(id).filter((mark, _, all) => mark.cursor !== undefined || all.length === 1);
    return marks.findLast((mark) => this.incidents.get(id)?.isCoveredBy(mark));
  }

  addMark(mark) {
    const marks = this.marksOf(mark.incident);
    if (marks.some((each) => JSON.stringify(each) === JSON.stringify(mark))) return;
    this.#marks.set(mark.incident, [...marks, mark]);
  }

  /** Take an incident over from the store that this one replaces, unless it has it already. */
  carryOver(id, earlier) {
    const incident = earlier.incidents.get(id);
    if (!incident || this.incidents.has(id)) return;
    this.incidents.set(id, incident);
    for (const event of incident.events.keys()) this.#incidentOf.set(event, id);
    for (const mark of earlier.marksOf(id)) this.addMark(mark);
    this.stale.add(id);
  }

  addSummary(summary) {
    const incident = this.#incident(summary.incident);
    // The service's order is the one that counts, and its list lacks only marks that are newer still.
    const known = this.marksOf(incident.id);
    this.#marks.set(incident.id, summary.marks ?? []);
    for (const mark of known) this.addMark(mark);
    const leftNoEvents = summary.status === "retracted";
    if (!leftNoEvents && Number(summary.cursor) < Number(incident.summary?.cursor)) return;
    incident.summary = leftNoEvents ? null : summary;
    this.#settle(incident);
  }

  /** The service no longer knows the incident. */
  dropSummary(id) {
    this.addSummary({ incident: id, status: "retracted" });
  }

  addLine(line) {
    const before = this.incidents.get(this.#incidentOf.get(line.event));
    const after = line.status === "located" ? this.#incident(line.incident) : undefined;
    this.unlocated.delete(line.event);
    if (line.status === "delayed") this.unlocated.set(line.event, line);
    if (before && before !== after) {
      before.events.delete(line.event);
      this.#incidentOf.delete(line.event);
      if (before.summary) this.stale.add(before.id);
      this.#settle(before);
    } else if (!before && line.revision > 1) {
      this.#doubtSummariesOf(line);
    }
    if (after) {
      after.events.set(line.event, line);
      this.#incidentOf.set(line.event, after.id);
      this.#settle(after);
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

  /** An event from before the page was loaded has changed, and may have been in any summary near it. */
  #doubtSummariesOf(line) {
    for (const { id, summary } of this.incidents.values()) {
      const during = summary && summary.first_time - 1 <= line.time && line.time <= summary.last_time + 1;
      const near = during && Math.hypot(summary.x - line.x, summary.y - line.y) < APART_M;
      if (summary && (near || id === line.incident)) this.stale.add(id);
    }
  }
}
