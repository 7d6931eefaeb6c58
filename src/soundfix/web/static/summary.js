// The summary of some days: counts by section, hour and verdict, and the hot spots that the map draws.

import { get, nowS } from "./api.js";
import { byId, coordinates, duration, element, fill, item, plural, say } from "./dom.js";
import { recall, remember } from "./session.js";

const DAY_MS = 86400000;
const DEFAULT_DAYS = 30;
const DAYS = ["summary-from", "summary-to"];
const LISTED_SPOTS = 5;
// A large site's year has millions of incidents.
const PATIENT = { timeoutMs: 600000 };
const RECOUNT_S = 60;
// A count is repeated no sooner than this many times as long as it took.
const RECOUNT_WAITS = 30;
const VERDICTS = { confirmed: "Confirmed", false: "False", seen: "Seen", none: "No mark" };

const dateOf = (timeMs) => new Date(timeMs).toISOString().slice(0, 10);
const dueAfter = (beganS) => beganS + Math.max(RECOUNT_S, RECOUNT_WAITS * (nowS() - beganS));
const totalOf = (counts) => Object.values(counts).reduce((sum, count) => sum + count);

export class Summary {
  /** What the service last counted, while it is on show. */
  found = null;
  #loads = 0;
  /** When the counts on show were asked for, and when they are next due. */
  #counted = null;
  #page;
  #filters;

  /** `filters` gives the service's filters for the kinds and the section that are chosen. */
  constructor(page, filters) {
    [this.#page, this.#filters] = [page, filters];
    byId("summary-from").value = dateOf(nowS() * 1000 - DEFAULT_DAYS * DAY_MS);
    for (const [id, value] of Object.entries(recall("days") ?? {})) byId(id).value = value;
    byId("summary").onchange = () => remember("days", Object.fromEntries(DAYS.map((id) => [id, byId(id).value])));
    byId("summary-open").onclick = () => {
      if (history.state?.summary) return history.back();
      history.pushState({ summary: true }, "");
      this.followHistory();
    };
    byId("summary-again").onclick = () => this.load();
    addEventListener("popstate", () => this.followHistory());
    for (const id of [...DAYS, "filters", "section"]) byId(id).addEventListener("change", () => this.load());
  }

  /** The summary is a step in the browser's history, so that it outlasts a reload and Back returns to the list. */
  followHistory() {
    const isOpen = Boolean(history.state?.summary);
    if (isOpen !== byId("summary").hidden) return;
    [byId("summary").hidden, byId("summary-open").textContent] = [!isOpen, isOpen ? "← Incidents" : "Summary"];
    this.load();
  }

  /** The service's filters for what is counted, while the summary is open and its days are in order. */
  get query() {
    // The service reads a bare date as that day's start in the site's time zone.
    const [from, to] = DAYS.map((id) => byId(id).value);
    if (byId("summary").hidden || (from && to && from > to)) return null;
    return { since: from || undefined, until: to ? dateOf(Date.parse(to) + DAY_MS) : undefined, ...this.#filters() };
  }

  /** Say how old the counts are, and count again as often as that is cheap. */
  render() {
    const counted = this.found && this.#counted;
    byId("summary-age").hidden = !counted;
    if (!counted) return;
    say(byId("summary-when"), `Counted ${duration(nowS() - counted.atS)} ago.`);
    if (!document.hidden && !counted.isRenewing && nowS() > counted.dueS) this.#renew(counted);
  }

  /** The old counts stay on show meanwhile, and also if this fails. */
  async #renew(counted) {
    const [load, atS] = [this.#loads, nowS()];
    counted.isRenewing = true;
    const found = await get("summary", this.query, PATIENT).catch(() => null);
    Object.assign(counted, { isRenewing: false, dueS: dueAfter(atS) });
    if (found && load === this.#loads) this.#take(found, atS);
  }

  #take(found, atS) {
    this.#counted = { atS, dueS: dueAfter(atS) };
    this.#show(found, `${plural(totalOf(found.verdicts), "incident")}. Days and hours are in ${found.time_zone}.`);
  }

  async load() {
    const [load, { query }] = [++this.#loads, this];
    this.#show(null, "Counting…");
    if (byId("summary").hidden) return;
    if (!query) return this.#show(null, "The first day must not be after the last.");
    const beganS = nowS();
    const showWait = () => load === this.#loads && say(byId("summary-state"), `Counting… ${duration(nowS() - beganS)}`);
    const timer = setInterval(showWait, 1000);
    try {
      const found = await get("summary", query, PATIENT);
      if (load === this.#loads) this.#take(found, beganS);
    } catch (error) {
      if (load === this.#loads) this.#show(null, `That did not work: ${error.message}`);
    } finally {
      clearInterval(timer);
    }
  }

  #show(found, text) {
    this.found = found;
    say(byId("summary-state"), text);
    byId("summary-tables").replaceChildren(...(found ? tablesOf(found, this.#page.isLimitedToSections) : []));
    const row = (spot) =>
      item({
        tone: "hot",
        title: `Hot spot: ${plural(spot.incidents, "incident")}`,
        text: coordinates(spot),
        onClick: () => this.#page.goTo({ ...spot, ellipse: { semi_major_m: found.cell_m / 2 } }),
      });
    fill(byId("hot-spots"), found?.hot_spots.slice(0, LISTED_SPOTS).map(row) ?? []);
    this.#page.render();
  }
}

function tablesOf({ verdicts, sections, outside, unplaced, hours }, isLimited) {
  const isUsed = ([, counts]) => totalOf(counts) > 0;
  // A section is also shown the incidents beside it whose ellipses reach in, and those may lie in another.
  const beyond = isLimited ? "Just outside" : "In no section";
  const others = Object.keys(sections).length ? [[beyond, outside], ["Not placed", unplaced]] : [];
  const byHour = hours.map((counts, hour) => [`${String(hour).padStart(2, "0")}:00`, counts]);
  return [
    table("Section", [...Object.entries(sections), ...others.filter(isUsed), ["All", verdicts]]),
    table("Hour", byHour.filter(isUsed)),
  ];
}

function table(name, rows) {
  const line = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", String(cell))));
  const cellsOf = ([label, counts]) => [label, totalOf(counts), ...Object.keys(VERDICTS).map((each) => counts[each])];
  const head = line("th", [name, "All", ...Object.values(VERDICTS)]);
  return element("table", "", head, ...rows.map((row) => line("td", cellsOf(row))));
}
