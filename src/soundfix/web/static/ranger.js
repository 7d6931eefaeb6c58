// The ranger's panel: filters, the list of incidents, one incident's details, and exports.

import { Alarm } from "./alarm.js";
import { BRIEF, get, nowS, save } from "./api.js";
import { ALERT_KINDS, byId, capital, coordinates, duration, fillFacts, metres, moment, say, toneOf } from "./dom.js";
import { countOf, IncidentList } from "./list.js";
import { Marking } from "./marking.js";
import { News } from "./news.js";
import { OwnPosition } from "./position.js";
import { recall, remember } from "./session.js";
import { Store } from "./store.js";

const PAGE = 200;
const ROWS = 50;
const TONES = [...ALERT_KINDS, "other"];
const FILTERS = ["span", "since", "until", "gunshot", "chainsaw", "other", "show-false"];
// With more summaries in doubt than this, it is quicker to load them all again.
const MAX_REFRESHES = 20;
const [DUSK_HOUR, DAWN_HOUR] = [18, 6];
// A mark can be committed a little after its own time, so each poll reaches back this far.
const MARKS_OVERLAP_S = 60;
// An incident that is not listed comes back with its next sound, so the marks of this long are loaded too.
const RECENT_MARKS_S = 86400;
// An incident that has had no sound for this long has probably ended.
const PAUSE_S = 3;
const VAGUE_TIME_S = 10;
export const SUMMARY = { timeoutMs: 15000 };
const ABSENCES = {
  retracted: ["Withdrawn", "Its sounds have been retracted, or now belong to another incident."],
  elsewhere: ["In another section", "The sound was real, but it proved to lie outside your sections."],
  unknown: ["Not found", "The site has no such incident, or none that your token may see. Check the address."],
};

export class Ranger {
  store = new Store();
  /** The incidents that pass the filters, newest first. */
  shown = [];
  /** The lines of sounds with no incident yet that pass them. */
  unlocated = [];
  selected = null;
  #span = chosenSpan() ?? { lastS: 0 };
  #next = null;
  #rows = Math.min(recall("list")?.rows ?? ROWS, PAGE);
  #scrollTopDue = recall("list")?.scrollTop;
  #list;
  #alarm;
  #isAwaitedWanted = false;
  #isFilterNew = false;
  #isLimited = false;
  #isSectionToken = false;
  #loadedBox;
  #loadedChoice;
  /** What the filters were when the list was loaded: in `words`, and as its `span` and the ticked `tones`. */
  #loadedFor = null;
  #isRestored = false;
  /** An incident that was opened by its id, until the service has said what it is. */
  #awaited = null;
  #marksSinceS = 0;
  /** How far the list was scrolled when it was left, and where the row that was opened then stood. */
  #listPlace = { scrollTop: 0 };
  news = new News(recall("news"));
  /** For each older page that is on its way, the lines that have come since it was asked for. */
  #overtaking = new Set();
  marking;
  position;
  #page;

  /** `page` has goTo(place), openTab(name), reload(), render() and report(promise), which shows a failure. */
  constructor(page) {
    [this.#page, this.marking] = [page, new Marking(this, page)];
    this.position = new OwnPosition(page);
    this.#list = new IncidentList(
      (id) => this.open(id),
      () => page.render(),
    );
    this.#alarm = new Alarm(this.news.unseen, (line) => this.#openNews(line));
    for (const [id, state] of Object.entries(recall("filters") ?? {})) Object.assign(byId(id), state);
    this.#span = chosenSpan() ?? this.#span;
    this.#loadedChoice = choiceNow();
    byId("custom").hidden = byId("span").value !== "custom";
    for (const id of ["span", "since", "until", "filters", "section"]) byId(id).onchange = () => this.#filter();
    addEventListener("popstate", ({ state }) => this.#show(state?.incident ?? null));
    byId("export").onchange = () => page.report(this.#export());
    byId("more").onclick = () => page.report(this.#more());
    byId("back").onclick = () => this.select(null);
    byId("evidence").onclick = () => page.report(saveEvidence(this.selected));
    byId("copy").onclick = copyCoordinates;
  }

  /** Offer the sections that this token may see, and choose the one that this tab last had. */
  offerSections({ features, limited }) {
    const names = features.filter(({ properties }) => properties.own).map(({ properties }) => properties.name);
    [this.#isLimited, this.#isSectionToken] = [names.length < features.length, limited];
    byId("section").append(...names.map((name) => new Option(name)));
    const kept = recall("section");
    Object.assign(byId("section"), { hidden: names.length < 2, value: names.includes(kept) ? kept : "" });
  }

  get section() {
    return byId("section").value || undefined;
  }

  /** The service's filters for the ground on show. */
  get ground() {
    const [{ focus }, { section }] = [this.#page, this];
    return focus.isBusy && !this.isLimitedToSections ? focus.query : { section };
  }

  get isLimitedToSections() {
    // Even a token that lists every section may not ask for a square of an untied map.
    return this.#isLimited || Boolean(this.section) || (this.#isSectionToken && Boolean(this.#page.focus.query.frame));
  }

  #filter() {
    remember("section", byId("section").value);
    const stateOf = ({ id, value, checked }) => [id, { value, checked }];
    remember("filters", Object.fromEntries(FILTERS.map(byId).map(stateOf)));
    byId("custom").hidden = byId("span").value !== "custom";
    this.#isFilterNew = true;
    this.#page.reload();
  }

  /** Where the list is scrolled to, for a page that is reloaded. */
  get listPlace() {
    return { rows: this.#rows, scrollTop: this.selected === null ? byId("incidents").scrollTop : this.#listPlace.scrollTop };
  }

  /** The incidents on show that have a position. */
  get placed() {
    return this.shown.filter(({ isPlaced }) => isPlaced);
  }

  /** The `kind` and the `region_bbox` of those that have a sound with only a rough area. */
  get roughAreas() {
    return this.shown.map(({ place, unlocated }) => unlocated.at(-1) ?? place).filter(({ status, region_bbox: area }) => status === "delayed" && area);
  }

  /** Keep the list that was last loaded, whatever has been chosen since, for a page that opens with no network. */
  save() {
    const all = [...this.store.incidents.values()].sort((a, b) => b.lastS - a.lastS);
    const listed = all.filter(({ id, kind }) => this.#loadedFor.tones.includes(toneOf(kind)) || id === this.selected);
    const kept = listed.filter(({ id }, index) => index < PAGE || id === this.selected);
    const trimmed = Boolean(this.#next) || this.store.trimmed || kept.length < listed.length;
    return { ...this.store.save(kept), loadedFor: this.#loadedFor, trimmed };
  }

  /** A list that release 0.8.0 saved does not say what it was loaded for. */
  restore(saved) {
    this.store.restore(saved);
    this.store.trimmed = saved.trimmed ?? false;
    [this.#loadedFor, this.#span] = [saved.loadedFor ?? null, saved.loadedFor?.span ?? this.#span];
    this.#isRestored = true;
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

  /** The feed's filter. The alarm needs its kinds, whichever are ticked. */
  get feedKinds() {
    return byId("other").checked ? undefined : ALERT_KINDS.join();
  }

  /** Fetch the history that the filters ask for, and the news since `heard`. Call the result to put them on show. */
  async load(heard) {
    const [span, store, askedS] = [chosenSpan() ?? this.#span, new Store(), nowS()];
    const choice = choiceNow();
    const loadedFor = { words: filtersInWords(this.section), span, tones: TONES.filter((tone) => byId(tone).checked) };
    const query = { ...timesOf(span), ...this.kinds, ...this.ground, order: "newest", limit: PAGE };
    const [page, { events }, shots, { marks }, takeMissed] = await Promise.all([
      get("incidents", query),
      get("events", query),
      // A saw soon fills a page of events, and must not crowd out a shot that has no incident yet.
      byId("gunshot").checked ? get("events", { ...query, kind: "gunshot", except_kind: undefined }) : { events: [] },
      get("marks", { since: askedS - RECENT_MARKS_S }),
      this.news.missed(heard, this.ground),
    ]);
    for (const mark of marks) store.addMark(mark);
    for (const summary of page.incidents) store.addSummary(summary);
    const isInNoSummary = ({ status, incident }) => status === "delayed" && (!incident || store.incidents.get(incident)?.isPlaced);
    for (const line of [...events, ...shots.events].filter(isInNoSummary)) store.addLine(line);
    return () => {
      store.carryOver(this.selected, this.store);
      if (this.#isFilterNew || query.bbox !== this.#loadedBox) this.#list.release();
      if (takeMissed(store)) this.#alarm.ring();
      this.#rows = this.#isFilterNew ? ROWS : Math.min(this.#rows, PAGE);
      [this.#span, this.store, this.#marksSinceS] = [span, store, askedS];
      [this.#isFilterNew, this.#loadedBox, this.#loadedChoice] = [false, query.bbox, choice];
      [this.#loadedFor, this.#isRestored] = [loadedFor, false];
      this.#next = page.next && { ...query, page: page.next };
    };
  }

  take(line) {
    if (this.news.take(line, this.store)) this.#alarm.ring();
    const { since = -Infinity, until = Infinity } = this.#span;
    // A retraction need not have a time.
    if ((line.time < since || line.time >= until) && !this.store.incidents.has(line.incident)) return;
    this.store.addLine(line);
    for (const lines of this.#overtaking) lines.push(line);
  }

  /** A sound that has no incident yet is only in the list, so the filters must let it through. */
  #openNews({ incident = null, event, kind }) {
    if (incident === null && !this.unlocated.some((line) => line.event === event)) {
      [byId("span").value, byId(toneOf(kind)).checked] = ["86400", true];
      this.#filter();
    }
    this.#listPlace = { scrollTop: 0 };
    if (incident === null && this.selected === null && history.state?.summary) history.back();
    this.open(incident);
  }

  /** Fetch other rangers' marks. */
  async refreshMarks() {
    const [{ store }, askedS] = [this, nowS()];
    const { marks } = await get("marks", { since: this.#marksSinceS - MARKS_OVERLAP_S }, BRIEF);
    for (const mark of marks) store.addMark(mark);
    if (store === this.store) this.#marksSinceS = Math.max(this.#marksSinceS, askedS);
  }

  /** Fetch the summaries that are in doubt or on show. */
  async refresh() {
    const { store } = this;
    if (store.stale.size > MAX_REFRESHES) return this.#page.reload();
    if (this.selected) store.stale.add(this.selected);
    // The service weighs all of an incident's sounds, where the page has only taken the sharpest.
    const isUnsummed = ({ count, cursor, summary, lastS }) => count > 1 && cursor !== summary?.cursor && lastS < nowS() - PAUSE_S;
    for (const { id } of this.shown.slice(0, this.#rows).filter(isUnsummed).slice(0, MAX_REFRESHES / 2)) store.stale.add(id);
    for (const id of [...store.stale]) {
      // A line that comes meanwhile puts it in doubt again.
      store.stale.delete(id);
      store.asking = id;
      try {
        store.addSummary(await get(`incidents/${id}`, {}, SUMMARY), true);
      } catch (error) {
        if (error.status === 404) store.dropSummary(id);
        else {
          store.stale.add(id);
          throw error;
        }
      }
      if (id === this.#awaited && store === this.store) this.#arrive(id);
    }
    store.asking = null;
  }

  /** Show an incident, or with null the list, and bring it into view on the map. */
  open(id) {
    this.#page.openTab("incidents");
    this.select(id);
    if (this.store.incidents.has(id)) this.#arrive(id);
    else this.#isAwaitedWanted = true;
  }

  #arrive(id) {
    const { isPlaced, place } = this.store.incidents.get(id) ?? {};
    const isWanted = this.#awaited === null || this.#isAwaitedWanted;
    if (isWanted && (isPlaced || place?.region_bbox)) this.#page.goTo(isPlaced ? place : { bbox: place.region_bbox });
    [this.#awaited, this.#isAwaitedWanted] = [null, false];
  }

  /** An incident is one step from the list in the browser's history, so that Back returns to the list. */
  select(id) {
    const isOnIncident = Boolean(history.state?.incident);
    const state = { incident: id, summary: history.state?.summary };
    if (id !== null) history[isOnIncident ? "replaceState" : "pushState"](state, "", `#incident=${id}`);
    else if (isOnIncident && this.selected !== null) history.back();
    this.#show(id);
  }

  #show(id) {
    if (id === this.selected) return this.#list.release();
    const panel = byId("incidents");
    // A page that was reloaded on an incident has yet to scroll its list to where that was left.
    if (this.selected === null) this.#listPlace = { id, scrollTop: this.#scrollTopDue || panel.scrollTop, offsetTop: rowOf(id)?.offsetTop };
    [this.selected, this.#awaited] = [id, this.store.incidents.has(id) ? null : id];
    this.#list.release();
    this.marking.select(id);
    this.#page.render();
    // New rows may have come above the one that was opened.
    const { id: opened, scrollTop, offsetTop } = this.#listPlace;
    panel.scrollTop = id === null && scrollTop ? scrollTop + (rowOf(opened)?.offsetTop - offsetTop || 0) : 0;
    if (id !== null) this.#page.report(this.refresh());
  }

  render() {
    const backward = chosenSpan() === null;
    say(byId("span-error"), backward && "From must be before Until.");
    const isSummary = !byId("summary").hidden;
    byId("found").hidden = backward && !isSummary;
    byId("export").disabled = isSummary ? !this.#page.summaryQuery : backward;
    const isAwaited = this.#isChoiceAwaited();
    const wanted = ({ id, kind, firstS }) =>
      firstS < (this.#span.until ?? Infinity) &&
      byId(toneOf(kind)).checked &&
      (byId("show-false").checked || this.store.rulingMark(id)?.verdict !== "false");
    const bounded = this.live && this.#rows === ROWS;
    const all = this.store.newestSince(timesOf(this.#span).since ?? -Infinity, bounded, this.selected);
    const selected = this.store.incidents.get(this.selected);
    this.shown = all.filter((incident) => (!backward && !isAwaited && wanted(incident)) || incident === selected);
    if (selected && !this.shown.includes(selected)) this.shown.push(selected);
    this.unlocated = [...this.store.unlocated.values()].filter((line) => !isAwaited && byId(toneOf(line.kind)).checked);
    [byId("browse").hidden, byId("detail").hidden] = [this.selected !== null, this.selected === null];
    if (this.selected === null) this.#renderList();
    else this.#renderDetail();
    this.#alarm.render(byId("incidents").hidden || document.hidden ? null : this.selected, (place) => this.position.wayTo(place));
  }

  /** Whether the incidents that are loaded are of other times, or another section, than are now chosen. */
  #isChoiceAwaited() {
    return this.#isFilterNew && !this.#isRestored && this.#loadedChoice !== choiceNow();
  }

  #renderList() {
    const { shown, store, unlocated } = this;
    this.#list.render(store, shown.slice(0, this.#rows), unlocated, this.live);
    if (this.#scrollTopDue && shown.length) [byId("incidents").scrollTop, this.#scrollTopDue] = [this.#scrollTopDue, 0];
    const { since, until } = this.#span;
    const words = this.#isRestored && this.#loadedFor?.words;
    say(byId("saved-as"), words && words !== filtersInWords(this.section) && `This is only the list that was last saved: ${words}.`);
    byId("more").hidden = this.#isFilterNew || (!this.#next && shown.length <= this.#rows);
    if (this.#isFilterNew) return void (byId("count").textContent = "Waiting for the site to send these…");
    byId("count").textContent =
      (this.#next || store.trimmed ? "The newest " : "") +
      countOf(shown, unlocated) +
      (this.live ? "" : ` from ${moment(since)}${until === undefined ? " on" : ` to ${moment(until)}`}`);
  }

  #renderDetail() {
    const [incident, mark] = [
      this.store.incidents.get(this.selected),
      this.store.rulingMark(this.selected),
    ];
    const place = incident?.isPlaced ? incident.place : undefined;
    const doubt = incident && !place ? `. ${whereabouts(incident.place)}` : "";
    const [title, text] = incident
      ? [capital(incident.kind), `Last heard ${duration(nowS() - incident.lastS)} ago, ${moment(incident.lastS)}${doubt}`]
      : this.#awaited !== null
        ? ["Loading…", ""]
        : ABSENCES[this.store.unplaced.get(this.selected)?.status ?? "retracted"];
    [byId("detail-title").textContent, byId("detail-when").textContent] = [title, text];
    byId("detail").className = incident ? toneOf(incident.kind) : "silent";
    const { lat, lon, ellipse } = place ?? {};
    const href = `geo:${lat},${lon};u=${Math.ceil(ellipse?.semi_major_m)}?q=${lat},${lon}`;
    Object.assign(byId("navigate"), lat === undefined ? { hidden: true } : { hidden: false, href });
    say(byId("way"), place && this.position.wayTo(place));
    const cautions = incident?.cautions ?? [];
    say(byId("cautions"), capital(cautions.map(({ brief }) => brief).join(", ")));
    const where = place ? coordinates(place) : "";
    byId("copy").disabled = !place;
    if (byId("coordinates").value !== where) byId("coordinates").value = where;
    this.marking.render();
    fillFacts(byId("facts"), incident ? facts(incident, mark) : {});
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
    this.#list.release();
    this.#page.render();
  }

  async #export() {
    const format = byId("export").value;
    byId("export").value = "";
    if (!byId("summary").hidden) return save("incidents", { ...this.#page.summaryQuery, format });
    const verdict = byId("show-false").checked ? undefined : "confirmed,seen,none";
    await save("incidents", { ...timesOf(chosenSpan() ?? this.#span), ...this.kinds, ...this.ground, verdict, format });
  }
}

/** Either {lastS}, a window that moves with the clock, or {since, until}, or null if those are backward.
 *
 * With no `until` it goes on taking new sounds.
 */
function chosenSpan() {
  const choice = byId("span").value;
  if (choice !== "night" && choice !== "custom") return { lastS: Number(choice) };
  const dusk = new Date(nowS() * 1000);
  dusk.setDate(dusk.getDate() - 1);
  dusk.setHours(DUSK_HOUR, 0, 0, 0);
  const dawn = new Date(nowS() * 1000).setHours(DAWN_HOUR, 0, 0, 0);
  if (choice === "night") return { since: dusk / 1000, until: dawn / 1000 };
  const chosen = (id, otherwise) => (byId(id).value ? new Date(byId(id).value) / 1000 : otherwise);
  const [since, until] = [chosen("since", dusk / 1000), chosen("until", undefined)];
  return since < (until ?? nowS()) ? { since, until } : null;
}

const choiceNow = () => ["span", "since", "until", "section"].map((id) => byId(id).value).join("\n");

function filtersInWords(section) {
  const span = byId("span").value === "custom" ? `from ${byId("since").value || "dusk"} to ${byId("until").value || "now"}` : byId("span").selectedOptions[0].text;
  const kinds = TONES.filter((tone) => byId(tone).checked).join(" and ") || "no";
  return [span.replace("Live: ", "").toLowerCase(), `${kinds} sounds`, section && `section ${section}`].filter(Boolean).join(", ");
}

const rowOf = (id) => [...byId("list").children].find((row) => row.dataset.id === id);

const timesOf = (span) => (span.lastS === undefined ? span : { since: nowS() - span.lastS });

const whereabouts = ({ region_bbox: area }) =>
  `Its place is not known yet${area ? ", but it is somewhere in the dashed area" : ""}.`;

function facts({ id, isPlaced, place, count, cautions, surest, firstS, lastS, earliestS, latestS, delayed, summary }, mark) {
  const isTimeVague = Math.max(firstS - earliestS, latestS - lastS) > VAGUE_TIME_S;
  const { semi_major_m: major, semi_minor_m: minor, azimuth_deg: azimuth } = place.ellipse ?? {};
  const word = mark?.ends === undefined ? mark?.verdict : "verdict taken back";
  return {
    "95% ellipse": isPlaced && `±${metres(major)} along ${Math.round(azimuth)}°, ±${metres(minor)} across`,
    Sounds: count > 1 ? `${count} over ${duration(lastS - firstS)}` : "1",
    Confidence: surest.confidence && `${Math.round(100 * surest.confidence)}% that it is of this kind`,
    Level: surest.source_db && `${surest.source_db} dB at 1 m`,
    Time: isTimeVague && `Not sure: between ${moment(earliestS)} and ${moment(latestS)}`,
    Moving: place.sort === "moving" && "This is where it was last heard",
    ...Object.fromEntries(cautions.map(({ fact }) => fact)),
    Delayed: isPlaced && delayed && "Located late, or in a degraded region",
    Marked: mark && `${capital(word)}${mark.by ? ` by ${mark.by}` : ""}, ${moment(mark.time)}`,
    Corrected:
      summary?.as_published &&
      `By newer ties or a newer map. It was first given as ${coordinates(summary.as_published)}`,
    Map: isPlaced && place.lat === undefined && "Not tied to the Earth, so there is no latitude or longitude",
    Incident: `${id}, region ${place.region}`,
  };
}

async function saveEvidence(id) {
  const [button, label] = [byId("evidence"), byId("evidence").textContent];
  Object.assign(button, { disabled: true, textContent: "Gathering the evidence…" });
  try {
    await save(`incidents/${id}/evidence`, {}, `evidence-${id}.html`);
  } finally {
    Object.assign(button, { disabled: false, textContent: label });
  }
}

// navigator.clipboard needs HTTPS, which a ranger post's own network often lacks.
function copyCoordinates() {
  byId("coordinates").select();
  byId("copy").textContent = document.execCommand("copy") ? "Copied" : "Selected";
  setTimeout(() => (byId("copy").textContent = "Copy"), 1500);
}
