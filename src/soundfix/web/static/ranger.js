// The ranger's panel: filters, the list of incidents, one incident's details, and exports.

import { call, get, nowS } from "./api.js";
import {
  byId,
  capital,
  coordinates,
  duration,
  element,
  fill,
  item,
  metres,
  moment,
  plural,
  say,
  toneOf,
} from "./dom.js";
import { Marking } from "./marking.js";
import { Store } from "./store.js";

const ALERT_KINDS = ["gunshot", "chainsaw"];
const PAGE = 200;
const ROWS = 50;
const MAX_UNLOCATED_ROWS = 10;
// With more summaries in doubt than this, it is quicker to load them all again.
const MAX_REFRESHES = 20;
const [DUSK_HOUR, DAWN_HOUR] = [18, 6];
// A mark can be committed a little after its own time, so each poll reaches back this far.
const MARKS_OVERLAP_S = 60;

export class Ranger {
  store = new Store();
  /** The incidents that pass the filters, newest first. */
  shown = [];
  selected = null;
  #span = chosenSpan() ?? { lastS: 0 };
  #next = null;
  #rows = ROWS;
  #listed = [];
  #marksSinceS = 0;
  /** For each older page that is on its way, the lines that have come since it was asked for. */
  #overtaking = new Set();
  marking;
  #page;

  /** `page` has goTo(place), reload(), render() and report(promise), which shows a failure. */
  constructor(page) {
    [this.#page, this.marking] = [page, new Marking(this, page)];
    for (const id of ["span", "since", "until", "filters"]) byId(id).onchange = () => page.reload();
    byId("export").onchange = () => page.report(this.#export());
    byId("more").onclick = () => page.report(this.#more());
    byId("back").onclick = () => this.select(null);
    byId("copy").onclick = copyCoordinates;
  }

  get live() {
    return this.#span.lastS !== undefined;
  }

  /** The service's filters for the kinds that are ticked. "Other" is any label but the two. */
  get kinds() {
    const those = (ticked) => ALERT_KINDS.filter((kind) => byId(kind).checked === ticked).join() || undefined;
    if (byId("other").checked) return { except_kind: those(false) };
    return those(true) ? { kind: those(true) } : { kind: those(false), except_kind: those(false) };
  }

  /** Fetch the history that the filters ask for. Call the result to put it on show. */
  async load() {
    byId("custom").hidden = byId("span").value !== "custom";
    const [span, store, askedS] = [chosenSpan() ?? this.#span, new Store(), nowS()];
    const query = { ...timesOf(span), ...this.kinds, order: "newest", limit: PAGE };
    const [page, { events }] = await Promise.all([get("incidents", query), get("events", query)]);
    for (const summary of page.incidents) store.addSummary(summary);
    for (const line of events) if (line.status === "delayed") store.addLine(line);
    return () => {
      store.carryOver(this.selected, this.store);
      [this.#span, this.store, this.#rows, this.#listed, this.#marksSinceS] = [span, store, ROWS, [], askedS];
      this.#next = page.next && { ...query, page: page.next };
    };
  }

  take(line) {
    if (!this.live && !(this.#span.since <= line.time && line.time < this.#span.until)) return;
    this.store.addLine(line);
    for (const lines of this.#overtaking) lines.push(line);
  }

  /** Fetch other rangers' marks, and the summaries that are in doubt or on show. */
  async refresh() {
    const [{ store }, askedS] = [this, nowS()];
    if (store.stale.size > MAX_REFRESHES) return this.#page.reload();
    if (this.selected) store.stale.add(this.selected);
    for (const id of [...store.stale]) {
      // A line that comes meanwhile puts it in doubt again.
      store.stale.delete(id);
      store.asking = id;
      try {
        store.addSummary(await get(`incidents/${id}`), true);
      } catch (error) {
        if (error.status === 404) store.dropSummary(id);
        else {
          store.stale.add(id);
          throw error;
        }
      }
    }
    store.asking = null;
    const { marks } = await get("marks", { since: this.#marksSinceS - MARKS_OVERLAP_S });
    for (const mark of marks) store.addMark(mark);
    this.#marksSinceS = askedS;
  }

  select(id) {
    [this.selected, this.#listed] = [id, []];
    this.marking.select(id);
    byId("incidents").scrollTop = 0;
    this.#page.render();
    if (id !== null) this.#page.report(this.refresh());
  }

  render() {
    const backward = chosenSpan() === null;
    say(byId("span-error"), backward && "From must be before Until.");
    byId("export").disabled = byId("found").hidden = backward;
    this.marking.renderUnsent();
    const wanted = ({ id, kind }) =>
      byId(toneOf(kind)).checked &&
      (byId("show-false").checked || this.store.standingMark(id)?.verdict !== "false");
    const bounded = this.live && this.#rows === ROWS;
    const all = this.store.newestSince(timesOf(this.#span).since ?? -Infinity, bounded, this.selected);
    const selected = this.store.incidents.get(this.selected);
    this.shown = all.filter((incident) => (!backward && wanted(incident)) || incident === selected);
    if (selected && !this.shown.includes(selected)) this.shown.push(selected);
    [byId("browse").hidden, byId("detail").hidden] = [this.selected !== null, this.selected === null];
    if (this.selected === null) this.#renderList();
    else this.#renderDetail();
  }

  #renderList() {
    const [list, { shown, store }] = [byId("list"), this];
    // Rows keep their places while the user is reaching for one, or has scrolled down to read.
    const held = matchMedia("(hover: hover)").matches && list.matches(":hover");
    if (!this.#listed.length || !(held || byId("incidents").scrollTop > list.offsetTop)) {
      this.#listed = shown.slice(0, this.#rows).map(({ id }) => id);
    }
    const unlocated = [...store.unlocated.values()].filter((line) => byId(toneOf(line.kind)).checked);
    const newestUnlocated = unlocated.sort((a, b) => b.time - a.time).slice(0, MAX_UNLOCATED_ROWS);
    const incidents = this.#listed.map((id) => store.incidents.get(id)).filter(Boolean);
    fill(list, [...newestUnlocated.map(unlocatedRow), ...incidents.map((incident) => this.#row(incident))]);
    const { since, until } = this.#span;
    byId("count").textContent =
      (this.#next || store.trimmed ? "The newest " : "") +
      plural(shown.length, "incident") +
      (unlocated.length ? `, and ${plural(unlocated.length, "sound")} not located yet` : "") +
      (this.live ? "" : ` from ${moment(since)} to ${moment(until)}`);
    byId("more").hidden = !this.#next && shown.length <= this.#rows;
  }

  #row(incident) {
    const { id, kind, place, count } = incident;
    const [standing, last] = [this.store.standingMark(id), this.store.verdictsOf(id).at(-1)];
    return item({
      tone: toneOf(kind),
      title: capital(kind) + (count > 1 ? ` ×${count}` : ""),
      tags: [incident.delayed && "delayed", standing?.verdict ?? (last && `new since ${last.verdict}`)],
      aside: this.live ? `${duration(nowS() - incident.lastS)} ago` : moment(incident.lastS),
      text: `${coordinates(place)} · within ${metres(place.ellipse.semi_major_m)}`,
      onClick: () => {
        this.#page.goTo(place);
        this.select(id);
      },
    });
  }

  #renderDetail() {
    const [incident, mark] = [
      this.store.incidents.get(this.selected),
      this.store.standingMark(this.selected),
    ];
    byId("detail").className = incident ? toneOf(incident.kind) : "silent";
    byId("detail-title").textContent = incident ? capital(incident.kind) : "Withdrawn";
    byId("detail-when").textContent = incident
      ? `Last heard ${duration(nowS() - incident.lastS)} ago, ${moment(incident.lastS)}`
      : "Its sounds have been retracted, or now belong to another incident.";
    const text = incident ? coordinates(incident.place) : "";
    if (byId("coordinates").value !== text) byId("coordinates").value = text;
    this.marking.render();
    const rows = Object.entries(incident ? facts(incident, mark) : {}).filter(([, value]) => value);
    fill(
      byId("facts"),
      rows.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]),
    );
  }

  async #more() {
    const [query, { store }] = [this.#next, this];
    this.#rows += ROWS;
    if (query && this.shown.length < this.#rows) {
      const lines = [];
      this.#overtaking.add(lines);
      const page = await get("incidents", query).finally(() => this.#overtaking.delete(lines));
      for (const summary of page.incidents) store.addSummary(summary);
      for (const line of lines) store.addLine(line);
      if (store === this.store) this.#next = page.next && { ...query, page: page.next };
    }
    this.#listed = [];
    this.#page.render();
  }

  async #export() {
    const format = byId("export").value;
    byId("export").value = "";
    const response = await call("incidents", { ...timesOf(chosenSpan()), ...this.kinds, format });
    const link = element("a", "");
    Object.assign(link, {
      href: URL.createObjectURL(await response.blob()),
      download: `incidents.${format}`,
    });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60000);
  }
}

/** Either {lastS}, a window that moves with the clock, or {since, until}, or null if those are backward. */
function chosenSpan() {
  const choice = byId("span").value;
  if (choice !== "night" && choice !== "custom") return { lastS: Number(choice) };
  const dusk = new Date(nowS() * 1000);
  dusk.setDate(dusk.getDate() - 1);
  dusk.setHours(DUSK_HOUR, 0, 0, 0);
  const dawn = new Date(nowS() * 1000).setHours(DAWN_HOUR, 0, 0, 0);
  if (choice === "night") return { since: dusk / 1000, until: dawn / 1000 };
  const chosen = (id, otherwise) => (byId(id).value ? new Date(byId(id).value) / 1000 : otherwise);
  const [since, until] = [chosen("since", dusk / 1000), chosen("until", nowS())];
  return since < until ? { since, until } : null;
}

const timesOf = (span) => (span.lastS === undefined ? span : { since: nowS() - span.lastS });

function unlocatedRow(line) {
  const [aside, text] = [
    `${duration(nowS() - line.time)} ago`,
    `Heard in region ${line.region}, not located yet`,
  ];
  return item({ tone: toneOf(line.kind), title: capital(line.kind), tags: ["delayed"], aside, text });
}

function facts({ id, place, count, firstS, lastS, delayed, summary }, mark) {
  const { semi_major_m: major, semi_minor_m: minor, azimuth_deg: azimuth } = place.ellipse;
  return {
    "95% ellipse": `±${metres(major)} along ${Math.round(azimuth)}°, ±${metres(minor)} across`,
    Sounds: count > 1 ? `${count} over ${duration(lastS - firstS)}` : "1",
    Moving: place.sort === "moving" && "This is where it was last heard",
    Delayed: delayed && "Located late, or in a degraded region",
    Marked: mark && `${capital(mark.verdict)}${mark.by ? ` by ${mark.by}` : ""}, ${moment(mark.time)}`,
    Corrected:
      summary?.as_published &&
      `By newer ties or a newer map. It was first given as ${coordinates(summary.as_published)}`,
    Map: place.lat === undefined && "Not tied to the Earth, so there is no latitude or longitude",
    Incident: `${id}, region ${place.region}`,
  };
}

// navigator.clipboard needs HTTPS, which a ranger post's own network often lacks.
function copyCoordinates() {
  byId("coordinates").select();
  byId("copy").textContent = document.execCommand("copy") ? "Copied" : "Selected";
  setTimeout(() => (byId("copy").textContent = "Copy"), 1500);
}
