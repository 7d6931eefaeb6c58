// The operator's list of arrays: those in trouble, or those whose names match a search. One can be opened.

import { BRIEF, get, save } from "./api.js";
import { describeChange, hasPlace } from "./changes.js";
import { byId, coordinates, fill, fillFacts, item, metres, moment, plural, say } from "./dom.js";

const ROWS = 100;
const MOST_FOUND = 1000; // The service gives no more in one page.
const URGENCY = ["suspect", "moved", "silent", "low battery", "calibrating", "unconfirmed"];
const WHY = {
  unlinked: "Has not shared enough sounds with its neighbours yet.",
  weak_geometry: "Has heard too few sounds, or all from one side.",
  rebooted: "Rebooted, and its clock is being relearned.",
  clock_stepped: "Its clock jumped, and is being relearned.",
  moved: "Has been moved, and its new place is being learned.",
  turned: "Has been turned, and its new heading is being learned.",
  residuals: "Its reports disagree with its neighbours'. Check its mount and microphones.",
  shared_name: "Two devices report under this name. Give one of them another.",
  second_name: "Its device also reports under another name, which is the one in use. Send it by one route.",
  detached: "Sounds no longer hold it to the rest of its map. Its place is being checked.",
  doubled: "Sounds came out double here. This part of the map is being checked.",
  unexplained: "The map does not fit what its district hears. Its place is being checked.",
  silent: "Has stopped reporting. Check its battery and radio.",
  unheard: "It has a tie, but has never reported. Check its name, its battery and its radio.",
  few_sounds: "Its place rests on few sounds so far.",
  misses_sounds: "Its neighbours hear sounds that it does not. It may have been moved or covered.",
  quiet: "Has been silent for unusually long. It may have stopped, or the forest is quiet.",
};

export class ArrayList {
  #rows = ROWS;
  /** The name of the array that is open, and its line as of now once that has come. */
  #open = null;
  #line = null;
  /** What the node found for a search, which is used until the page has all the arrays. */
  #found = null;
  #hasAll = false;
  #page;

  /** `page` has goTo(place), render() and report(promise). */
  constructor(page) {
    this.#page = page;
    byId("array-search").oninput = () => {
      [this.#rows, this.#open, this.#line] = [ROWS, null, null];
      page.render();
      page.report(this.#search());
    };
    byId("more-arrays").onclick = () => {
      this.#rows += ROWS;
      page.render();
      page.report(this.#search());
    };
    byId("array-export").onchange = ({ target }) => {
      const [format, which] = target.value.split(" ");
      target.value = "";
      page.report(save("arrays", { format, ...(which ? { to_visit: true } : { search: searched() }) }));
    };
  }

  open(array) {
    [this.#open, this.#line] = [array.array, array];
    this.#page.render();
    for (const id of ["array-facts", "array-name"]) byId(id).scrollIntoView({ block: "nearest" });
    this.#page.report(this.refresh());
  }

  async #search() {
    const search = searched();
    if (this.#hasAll || !search) return;
    const found = await get("arrays", { search, limit: Math.min(this.#rows, MOST_FOUND) });
    if (search === searched()) this.#found = { search, ...found };
    this.#page.render();
  }

  async refresh() {
    const name = this.#open;
    if (name === null) return;
    // Thousands of names may contain this one. A page begins after the name that it is given, so it begins just before.
    const page = name.slice(0, -1) + String.fromCharCode(name.charCodeAt(name.length - 1) - 1) + "\u{10ffff}";
    const { arrays } = await get("arrays", { search: name, page: page.toWellFormed(), limit: ROWS }, BRIEF);
    if (name === this.#open) this.#line = arrays.find(({ array }) => array === name) ?? null;
  }

  /**
   * `numNew` have reported, but are in no epoch yet; it is null unless the page has all the arrays.
   * `condition` says which are silent, and since when.
   */
  render(arrays, numNew, condition) {
    const search = searched().toLowerCase();
    this.#hasAll = numNew !== null;
    const found = !this.#hasAll && this.#found?.search === searched() ? this.#found : null;
    if (found) arrays = found.arrays;
    const listed = search
      ? arrays.filter(({ array }) => array.toLowerCase().includes(search)).sort((a, b) => a.array.length - b.array.length)
      : URGENCY.flatMap((state) => arrays.filter((array) => standingOf(array) === state));
    const row = (array) =>
      item({
        tone: standingOf(array) === array.state ? array.state : "suspect",
        title: array.array,
        aside: standingOf(array) + (array.isLow && standingOf(array) !== "low battery" ? ", low battery" : ""),
        text: (standingOf(array) === "low battery" ? "Change its battery." : whyOf(array, condition)) ?? (hasPlace(array) ? coordinates(array) : ""),
        onClick: () => {
          const latest = arrays.find((each) => each.array === array.array);
          if (hasPlace(latest)) this.#page.goTo(latest);
          this.open(latest);
        },
      });
    const [rows, numUnlisted] = [listed.slice(0, this.#rows).map(row), search ? 0 : (numNew ?? 0)];
    const title = plural(numUnlisted, "new array");
    if (numUnlisted) rows.push(item({ tone: "calibrating", title, aside: "calibrating", text: WHY.unlinked }));
    const count = found?.total ?? listed.length + numUnlisted;
    byId("trouble-count").textContent = search && !this.#hasAll && !found ? "searching…" : count ? plural(count, "array") : this.#hasAll || this.#page.focus.isLarge ? "none" : "loading…";
    byId("more-arrays").hidden = (found ? found.total : listed.length) <= this.#rows || (found && this.#rows >= MOST_FOUND);
    fill(byId("trouble"), rows);
    say(byId("array-name"), this.#line?.array);
    fillFacts(byId("array-facts"), this.#line ? factsOf(this.#line) : {});
  }
}

/** An array that has been moved or has a low battery needs a visit, unlike the others that are calibrating. */
function standingOf({ state, reason, isLow }) {
  if (state === "suspect" || state === "silent") return state;
  return reason === "moved" && URGENCY.includes(state) ? "moved" : isLow ? "low battery" : state;
}

const searched = () => byId("array-search").value.trim();

function whyOf({ array, state, reason, refusal }, { silent, all_quiet: allQuiet }) {
  if (refusal === "whole_seconds") return "Its times are whole seconds, which cannot place it. Have it send milliseconds.";
  if (refusal === "clock_restarts") return "Its clock starts afresh too often to be learned. Keep it running between wakes.";
  if (refusal === "unpadded_times" && !reason && !Object.hasOwn(silent, array)) {
    return "The fractions of its times lack leading zeros, so one report in ten is lost. Have it print them.";
  }
  if (refusal === "torn_times" && !reason && !Object.hasOwn(silent, array)) {
    return "Its seconds and their fractions roll over apart, so some times are a second out. Have it read both at once.";
  }
  if (!Object.hasOwn(silent, array)) return WHY[state === "silent" ? "silent" : reason] ?? reason;
  const advice = allQuiet
    ? "No array is reporting. Check the gateways, unless the forest is just quiet."
    : "Check its battery, its radio and its gateway.";
  return `Last heard ${moment(silent[array])}. ${advice}`;
}

function factsOf(line) {
  const { battery_percent: percent, battery_v: volts, battery_days: days } = line;
  const changes = (line.changes ?? []).map((change) => `${moment(change.time)}: ${describeChange(change)}`);
  return {
    State: [line.state, WHY[line.reason]].filter(Boolean).join(". "),
    Since: line.state_since && moment(line.state_since),
    "Last heard": line.last_heard && moment(line.last_heard),
    Gateway: line.gateway,
    Battery: [percent !== undefined && `${percent}%`, volts !== undefined && `${volts} V`, days !== undefined && `${plural(days, "day")} left`]
      .filter(Boolean)
      .join(", "),
    [line.at_tie ? "Its tie" : "Place"]: !hasPlace(line)
      ? "Not known"
      : !line.ellipse
        ? `Not known, as it may have been moved. It was last placed at ${coordinates(line)}`
        : `${coordinates(line)}, within ${metres(line.ellipse.semi_major_m)}`,
    Changes: changes.reverse().join(" "),
  };
}
