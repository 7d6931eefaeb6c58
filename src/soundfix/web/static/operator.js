// The operator's panel, for admins only: the calibration, arrays in trouble, the nodes and the ties.

import { call, get, isUnavailable, nowS } from "./api.js";
import { ArrayList } from "./arrays.js";
import { TOGETHER, describeChange, groupChanges, hasPlace } from "./changes.js";
import { coverageOf, isInUse } from "./coverage.js";
import { byId, duration, element, fill, item, metres, moment, plural, say } from "./dom.js";
import { EARTH, fromMetres, latLonOf, spaceOf } from "./map.js";
import { Ties } from "./ties.js";

const MAX_CHANGE_ROWS = 100;
// The page asks every few seconds. After this long without an answer, it no longer vouches for any node.
const STALE_S = 8;
// A calibration is some 350 bytes an array. This keeps a large site from costing more than 1 Mbit/s.
const ARRAYS_PER_S = 400;
// More lines than this take over a second, so the rest of the panel does not wait for them.
const MOST_AWAITED_ARRAYS = 5000;
// The site's problems, and what the calibration needs, also change with no new epoch.
const NEEDS_EVERY_S = 10;
const [CHART_WIDTH, CHART_HEIGHT] = [340, 70];

export class Operator {
  /** The arrays that have a position, if only that of their tie. */
  placed = [];
  coverage = null;
  overlay = null;
  /** What the calibration is waiting for, and where test sounds would help most. */
  needs = null;
  /** Why the site's status could not be had, until it next can. */
  failure = null;
  /** The calibration's lines, and the same with the arrays that are known to be silent since. */
  #lines = [];
  #arrays = [];
  #changes = [];
  #status = null;
  #condition = null;
  #ties;
  #list;
  #problems = [];
  #needsS = -Infinity;
  #fetched = { version: "", atS: -Infinity, lines: this.#lines };
  /** How many lines have come, while they are on their way. */
  #numLoaded = null;
  #page;

  /** `page` has focus, goTo(place) and render(). */
  constructor(page) {
    this.#page = page;
    byId("coverage").onchange = () => page.render();
    [this.#ties, this.#list] = [new Ties(page), new ArrayList(page)];
  }

  async refresh(status) {
    const { isLarge: isFocused, query } = this.#page.focus;
    const [condition, overlay] = await Promise.all([
      get("condition", query),
      get("overlay"),
      this.#ties.refresh(),
      this.#list.refresh(),
    ]);
    // The lines are as of when they were fetched. Any of these changes them.
    const silent = (each) => `${Object.keys(each?.silent ?? {})} ${each?.absent} ${each?.low_battery}`;
    const version = `${status.epoch} ${Object.values(status.arrays)} ${this.#ties.version} ${silent(condition)}`;
    const isOutdated = version !== this.#fetched.version && nowS() >= this.#fetched.atS + this.#lines.length / ARRAYS_PER_S;
    const isDue = (isOutdated || query.bbox !== this.#fetched.bbox) && isFocused === Boolean(query.bbox);
    const isSlowDue = (isDue && this.#numLoaded === null) || nowS() > this.#needsS + NEEDS_EVERY_S;
    const isLarge = totalOf(status) > MOST_AWAITED_ARRAYS;
    if (isDue && isLarge && this.#numLoaded === null) this.#page.report(this.#loadLines(version));
    const [, needs, found] = await Promise.all([
      isDue && !isLarge ? this.#loadLines(version) : null,
      isSlowDue ? get("calibration/needs") : null,
      isSlowDue ? get("problems") : null,
    ]);
    const lines = this.#fetched.lines;
    if (lines !== this.#lines) this.#changes = groupChanges(lines);
    if (lines !== this.#lines || silent(condition) !== silent(this.#condition)) {
      const byName = new Map(lines.map((line) => [line.array, line]));
      for (const array of Object.keys(condition.silent))
        if (byName.get(array)?.reason !== "quiet") byName.set(array, { ...byName.get(array), array, state: "silent" });
      for (const array of condition.low_battery) byName.set(array, { state: "calibrating", ...byName.get(array), array, isLow: true });
      for (const array of condition.absent) byName.delete(array);
      this.#arrays = [...byName.values()];
      this.placed = this.#arrays.filter(hasPlace);
      this.coverage = coverageOf(this.placed, status.hearing_range_m);
    }
    [this.#status, this.#lines, this.#condition, this.failure] = [status, lines, condition, null];
    this.overlay = placeOverlay(overlay);
    if (isSlowDue) [this.needs, this.#problems, this.#needsS] = [needs, found.problems, nowS()];
  }

  async #loadLines(version) {
    this.#numLoaded = 0;
    try {
      const { query } = this.#page.focus;
      const lines = await calibration(query, (count) => (this.#numLoaded = count));
      this.#fetched = { version, atS: nowS(), lines, bbox: query.bbox };
    } finally {
      this.#numLoaded = null;
    }
  }

  /** Open an array that was tapped on the map, and start a tie for it. */
  choose(array) {
    this.#list.open(array);
    this.#ties.suggest(array.array);
  }

  render() {
    if (this.#status === null) return;
    byId("operator").removeAttribute("aria-busy");
    const total = totalOf(this.#status);
    const numLoaded = (this.#numLoaded ?? this.#fetched.lines.length).toLocaleString();
    const isFocused = this.#page.focus.isLarge;
    const isLoading = !isFocused && total > MOST_AWAITED_ARRAYS && !this.#lines.length;
    say(byId("loading"), isLoading && `Loading the arrays: ${numLoaded} of ${total.toLocaleString()}. You can search meanwhile.`);
    const ageS = nowS() - this.#status.now;
    const isStale = this.failure !== null || ageS > STALE_S;
    const cause = isUnavailable ? "cannot reach a majority of its nodes" : "does not answer";
    say(byId("stale"), isStale && `The site ${cause}. These figures are ${duration(ageS)} old.`);
    byId("epoch").textContent = `epoch ${this.#status.epoch}`;
    fill(byId("figures"), this.#figures(total));
    this.#renderProgress(total);
    fill(byId("nodes"), this.#status.nodes.map(isStale ? unknownNodeRow : nodeRow));
    // An array that has just reported has no line until they are next fetched.
    this.#list.render(this.#arrays, isLoading || isFocused ? null : Math.max(0, total - this.#arrays.length), this.#condition);
    fill(byId("problems"), this.#problems.map(({ title }) => item({ tone: "warn", title })));
    fill(byId("needs"), (this.needs?.summary ?? []).map((text) => element("li", "", text)));
    this.#renderChanges();
    this.#ties.render(this.#lines);
  }

  #figures(total) {
    const figure = (value, label) => element("div", "", element("b", "", value), element("small", "", label));
    const calibrated = this.placed.filter((array) => array.state === "calibrated");
    const inUse = this.placed.filter((array) => array.state === "unconfirmed" && isInUse(array));
    const ellipseM = median([...calibrated, ...inUse].flatMap((array) => array.ellipse?.semi_major_m ?? []));
    const figures = [
      figure(`${this.#condition.working}/${total}`, "calibrated and reporting"),
      figure(ellipseM === undefined ? "–" : metres(ellipseM), "median 95% ellipse"),
    ];
    if (inUse.length) figures.splice(1, 0, figure(`${inUse.length}`, "more in use, not confirmed yet"));
    const { length: numUnheard } = this.#ties.unheard;
    if (numUnheard) figures.push(figure(`${numUnheard}`, "more have a tie, but have never reported"));
    const compared = calibrated.filter(
      (array) => spaceOf(array) === this.overlay?.space && this.overlay.arrays.has(array.array),
    );
    const apartM = median(
      compared.map((array) => L.latLng(latLonOf(array)).distanceTo(this.overlay.arrays.get(array.array))),
    );
    return apartM === undefined
      ? figures
      : [...figures, figure(metres(apartM), `median error, by ${this.overlay.label}`)];
  }

  /** Each count holds until the next. Where the node could not look, nothing is drawn. */
  #renderProgress(total) {
    const { past } = this.#condition;
    const [fromS, untilS] = [past[0][0], this.#status.now];
    const x = (timeS) => Math.min(CHART_WIDTH, (CHART_WIDTH * (timeS - fromS)) / Math.max(1, untilS - fromS));
    const y = (count) => CHART_HEIGHT - 1 - (CHART_HEIGHT - 2) * Math.min(1, count / Math.max(1, total));
    let [line, area] = ["", ""];
    for (const [i, [timeS, count]] of past.entries()) {
      if (count === null) continue;
      const [start, end] = [`${x(timeS)},${y(count)}`, `H${x(past[i + 1]?.[0] ?? Infinity)}`];
      line += `${(past[i - 1]?.[1] ?? null) === null ? "M" : "L"}${start}${end}`;
      area += `M${start}${end}V${CHART_HEIGHT}H${x(timeS)}Z`;
    }
    byId("progress-line").setAttribute("d", line);
    byId("progress-area").setAttribute("d", area);
    byId("progress-from").textContent = `${duration(untilS - fromS)} ago`;
  }

  #renderChanges() {
    const row = ({ arrays, change }) => {
      const open = () => {
        const line = this.#arrays.find((each) => each.array === arrays[0]) ?? { array: arrays[0] };
        if (hasPlace(line)) this.#page.goTo(line);
        this.#list.open(line);
      };
      return item({
        tone: TOGETHER.has(change.what) ? "good" : "warn",
        title: arrays.length === 1 ? arrays[0] : plural(arrays.length, "array"),
        aside: moment(change.time),
        text: describeChange(change),
        onClick: arrays.length === 1 ? open : null,
      });
    };
    fill(byId("changes"), this.#changes.slice(0, MAX_CHANGE_ROWS).map(row));
  }
}

const totalOf = (status) => Object.values(status.arrays).reduce((a, b) => a + b);

/** Return the live lines, telling `onProgress` how many have come. */
async function calibration(ground, onProgress) {
  const reader = (await call("calibration", { live: true, ...ground })).body.pipeThrough(new TextDecoderStream()).getReader();
  const lines = [];
  for (let rest = "", piece; !(piece = await reader.read()).done; ) {
    const texts = (rest + piece.value).split("\n");
    rest = texts.pop();
    for (const text of texts) lines.push(JSON.parse(text));
    onProgress(lines.length);
  }
  return lines;
}

function placeOverlay({ label, frame, arrays, sounds }) {
  const place = ([x, y]) => (frame ? fromMetres(x, y) : [y, x]);
  const placed = new Map(Object.entries(arrays).map(([name, point]) => [name, place(point)]));
  const points = [...placed.values(), ...sounds.map(place)];
  return points.length ? { label, space: frame || EARTH, arrays: placed, points } : null;
}

const unknownNodeRow = (node) => item({ tone: "silent", title: node.name, aside: "not known" });

function nodeRow(node) {
  const [tone, aside] = !node.alive
    ? ["bad", `down for ${duration(node.silent_s)}`]
    : node.ready
      ? ["good", "ready"]
      : ["warn", "not ready"];
  return item({ tone, title: node.name, aside, text: [...node.roles, ...(node.faults ?? [])].join(", ") });
}

const median = (values) => Float64Array.from(values).sort()[Math.floor(values.length / 2)];
