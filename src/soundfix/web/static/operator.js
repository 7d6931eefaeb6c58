// The operator's panel, for admins only: the calibration, arrays in trouble, the nodes and the ties.

import { call, get, nowS, put } from "./api.js";
import { TOGETHER, describeChange, groupChanges } from "./changes.js";
import { coverageOf } from "./coverage.js";
import { byId, coordinates, duration, element, fill, item, metres, moment, plural, say } from "./dom.js";
import { EARTH, fromMetres, latLonOf, spaceOf } from "./map.js";

const MAX_TROUBLE_ROWS = 100;
const MAX_PROGRESS_POINTS = 600;
const PAST_EPOCHS = 10;
// A calibration is some 350 bytes an array. These keep a large site from costing more than 1 Mbit/s.
const ARRAYS_PER_S = 400;
const MAX_ARRAYS_FOR_PAST = 2000;
const [CHART_WIDTH, CHART_HEIGHT] = [340, 70];

const URGENCY = ["suspect", "silent", "calibrating"];
const WHY = {
  unlinked: "Has not shared enough sounds with its neighbours yet.",
  weak_geometry: "Has heard too few sounds, or all from one side.",
  rebooted: "Rebooted, and its clock is being relearned.",
  clock_stepped: "Its clock jumped, and is being relearned.",
  moved: "Has been moved, and its new place is being learned.",
  turned: "Has been turned, and its new heading is being learned.",
  residuals: "Its reports disagree with its neighbours'. Check its mount and microphones.",
  shared_name: "Two devices report under this name. Give one of them another.",
  silent: "Has stopped reporting. Check its battery and radio.",
};

export class Operator {
  /** The arrays that have a position. */
  placed = [];
  coverage = null;
  overlay = null;
  #arrays = [];
  #changes = [];
  #status = null;
  #ties = { ties: [], unheard: [] };
  #progress = [];
  #fetched = { epoch: 0, atS: -Infinity };
  #page;

  /** `page` has goTo(place) and render(). */
  constructor(page) {
    this.#page = page;
    byId("coverage").onchange = () => page.render();
    byId("tie-form").onsubmit = (event) => {
      event.preventDefault();
      this.#changeTies(() => this.#addTie());
    };
    byId("tie-file").onchange = ({ target }) => this.#changeTies(() => put("ties", target.files[0]));
  }

  async refresh(status) {
    const dueS = this.#fetched.atS + this.#arrays.length / ARRAYS_PER_S;
    if (status.epoch !== this.#fetched.epoch && nowS() >= dueS) {
      this.#arrays = await calibration();
      this.#fetched = { epoch: status.epoch, atS: nowS() };
      this.placed = this.#arrays.filter((array) => array.frame);
      this.#changes = groupChanges(this.#arrays);
      this.coverage = coverageOf(this.placed, status.hearing_range_m);
    }
    const [ties, overlay] = await Promise.all([get("ties"), get("overlay")]);
    const first = this.#status === null;
    [this.#status, this.#ties, this.overlay] = [status, ties, placeOverlay(overlay)];
    this.#progress.push([status.now, status.arrays.calibrated]);
    if (this.#progress.length > MAX_PROGRESS_POINTS)
      this.#progress = this.#progress.filter((_, i) => i % 2 === 0);
    if (first && this.#arrays.length <= MAX_ARRAYS_FOR_PAST) await this.#recallProgress(status.epoch);
  }

  /** Start a tie for an array that was tapped on the map. */
  choose(array) {
    byId("tie-array").value = array.array;
  }

  render() {
    if (this.#status === null) return;
    const total = Object.values(this.#status.arrays).reduce((a, b) => a + b);
    byId("epoch").textContent = `epoch ${this.#status.epoch}`;
    fill(byId("figures"), this.#figures(total));
    this.#renderProgress(total);
    fill(byId("nodes"), this.#status.nodes.map(nodeRow));
    this.#renderTrouble();
    this.#renderChanges();
    fill(
      byId("ties"),
      this.#ties.ties.map((tie) => this.#tieRow(tie)),
    );
  }

  async #recallProgress(newest) {
    const epochs = new Set(
      Array.from({ length: PAST_EPOCHS }, (_, i) => Math.round(newest ** (i / PAST_EPOCHS))),
    );
    const past = [];
    for (const epoch of newest > 0 ? epochs : []) {
      const arrays = await calibration(epoch).catch(() => []);
      const calibrated = arrays.filter((array) => array.state === "calibrated");
      if (arrays.length) past.push([arrays[0].published, calibrated.length]);
    }
    // Nothing was calibrated before the first epoch.
    const lead = past.length
      ? [past[0][0] - (nowS() - past[0][0]) / 10, past[0][0]].map((timeS) => [timeS, 0])
      : [];
    this.#progress.unshift(...lead, ...past);
  }

  #figures(total) {
    const figure = (value, label) => element("div", "", element("b", "", value), element("small", "", label));
    const calibrated = this.placed.filter((array) => array.state === "calibrated");
    const ellipseM = median(calibrated.map((array) => array.ellipse.semi_major_m));
    const figures = [
      figure(`${this.#status.arrays.calibrated}/${total}`, "arrays calibrated"),
      figure(ellipseM === undefined ? "–" : metres(ellipseM), "median 95% ellipse"),
    ];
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

  #renderProgress(total) {
    const [fromS, untilS] = [this.#progress[0][0], this.#progress.at(-1)[0]];
    const x = (timeS) => (CHART_WIDTH * (timeS - fromS)) / Math.max(1, untilS - fromS);
    const y = (count) => CHART_HEIGHT - 1 - ((CHART_HEIGHT - 2) * count) / Math.max(1, total);
    const line = `M${this.#progress.map(([timeS, count]) => `${x(timeS)},${y(count)}`).join("L")}`;
    byId("progress-line").setAttribute("d", line);
    byId("progress-area").setAttribute("d", `${line}V${CHART_HEIGHT}H0Z`);
    byId("progress-from").textContent = `${duration(untilS - fromS)} ago`;
  }

  #renderTrouble() {
    const trouble = URGENCY.flatMap((state) => this.#arrays.filter((array) => array.state === state));
    const row = (array) =>
      item({
        tone: array.state,
        title: array.array,
        aside: array.state,
        text: WHY[array.state === "silent" ? "silent" : array.reason] ?? array.reason,
        onClick:
          array.frame &&
          (() => this.#page.goTo(this.placed.find((each) => each.array === array.array) ?? array)),
      });
    byId("trouble-count").textContent = trouble.length ? plural(trouble.length, "array") : "none";
    fill(byId("trouble"), trouble.slice(0, MAX_TROUBLE_ROWS).map(row));
  }

  #renderChanges() {
    const row = ({ arrays, change }) => {
      const place = arrays.length === 1 && this.placed.find((each) => each.array === arrays[0]);
      return item({
        tone: TOGETHER.has(change.what) ? "good" : "warn",
        title: arrays.length === 1 ? arrays[0] : plural(arrays.length, "array"),
        aside: moment(change.time),
        text: describeChange(change),
        onClick: place ? () => this.#page.goTo(place) : null,
      });
    };
    fill(byId("changes"), this.#changes.slice(0, MAX_TROUBLE_ROWS).map(row));
  }

  #tieRow(tie) {
    const array = this.#arrays.find((each) => each.array === tie.array);
    let [tone, state] =
      array?.lat === undefined ? ["calibrating", "waiting for the calibration"] : ["good", "in use"];
    if (array?.tie_rejected) [tone, state] = ["bad", `set aside: ${array.tie_rejected}`];
    if (this.#ties.unheard.includes(tie.array))
      [tone, state] = ["warn", "no array of this name has reported"];
    const remove = element("button", "quiet", "Remove");
    remove.onclick = () =>
      this.#changeTies(() => rewriteTies((rows) => rows.filter((row) => row !== tieLine(tie))));
    return item({
      tone,
      title: tie.array,
      aside: remove,
      text: `${coordinates(tie)} ±${tie.accuracy_m} m · ${state}`,
    });
  }

  #addTie() {
    const [array, lat, lon, accuracy] = ["array", "lat", "lon", "accuracy"].map(
      (name) => byId(`tie-${name}`).value,
    );
    // A fix taken today belongs to the array's present placement, even if it has been moved.
    const tie = { array, lat, lon, accuracy_m: accuracy, time: Math.round(nowS()) };
    return rewriteTies((rows) => [...rows, tieLine(tie)]);
  }

  async #changeTies(change) {
    try {
      this.#ties = await change();
      byId("tie-form").reset();
      say(byId("tie-error"), "");
    } catch (error) {
      byId("tie-file").value = "";
      say(byId("tie-error"), `Not saved: ${error.message}`);
    }
    this.#page.render();
  }
}

async function calibration(epoch) {
  const text = await (await call("calibration", { epoch })).text();
  return text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
}

function placeOverlay({ label, frame, arrays, sounds }) {
  const place = ([x, y]) => (frame ? fromMetres(x, y) : [y, x]);
  const placed = new Map(Object.entries(arrays).map(([name, point]) => [name, place(point)]));
  const points = [...placed.values(), ...sounds.map(place)];
  return points.length ? { label, space: frame || EARTH, arrays: placed, points } : null;
}

function tieLine(tie) {
  const cells = [tie.array, tie.lat, tie.lon, tie.accuracy_m, tie.time ?? ""];
  return cells.map((cell) => `"${String(cell).replaceAll('"', '""')}"`).join(",");
}

async function rewriteTies(change) {
  const rows = change((await get("ties")).ties.map(tieLine));
  return put("ties", ["array,lat,lon,accuracy_m,time", ...rows].join("\n"));
}

function nodeRow(node) {
  const [tone, aside] = !node.alive
    ? ["bad", `down for ${duration(node.silent_s)}`]
    : node.ready
      ? ["good", "ready"]
      : ["warn", "not ready"];
  return item({ tone, title: node.name, aside, text: node.roles.join(", ") });
}

const median = (values) => values.sort((a, b) => a - b)[Math.floor(values.length / 2)];
