// The operator's list of ties, and its edits.
//
// Each edit is made to the service's present set, and names that set's version. One that another page has
// overtaken is made again on the newer set, so no edit can take back another.

import { get, nowS, put } from "./api.js";
import { byId, coordinates, element, fill, item, moment, plural, say } from "./dom.js";

const COLUMNS = ["array", "lat", "lon", "accuracy_m", "time", "alt_m", "heading_deg"];
const CONFLICT = 409;
const ATTEMPTS = 5;
// A removed row keeps its place for this long, so that a second tap does not land on the next tie.
const LINGER_MS = 2500;

export class Ties {
  #set = { version: 0, ties: [], unheard: [], undo: null };
  /** The rows as they stood before the removals that are under way, and those that are going. */
  #held = null;
  /** The form as it was last sent, until that has been stored. */
  #adding = null;
  #edits = Promise.resolve();
  #page;

  /** `page` has render(). */
  constructor(page) {
    this.#page = page;
    byId("tie-form").onsubmit = (event) => {
      event.preventDefault();
      this.#add();
    };
    byId("tie-file").onchange = ({ target }) => {
      const [file] = target.files;
      this.#queue(() =>
        put("ties", file, { if_version: this.#set.version }).finally(() => (target.value = "")),
      );
    };
    byId("tie-undo").onclick = (event) => {
      const { version, undo } = this.#set;
      if (event.detail > 1) return;
      this.#held = null;
      this.#queue(() => put("ties/restore", JSON.stringify({ version: undo }), { if_version: version }));
    };
  }

  async refresh() {
    const [before, set] = [this.#set, await get("ties")];
    // The answer may arrive after that of a later edit.
    if (this.#set === before) this.#set = set;
  }

  /** `arrays` are the calibration's lines. */
  render(arrays) {
    if (performance.now() > this.#held?.untilMs) this.#held = null;
    const { ties, undo, time, by } = this.#set;
    const byName = new Map(arrays.map((array) => [array.array, array]));
    fill(
      byId("ties"),
      (this.#held?.ties ?? ties).map((tie) => this.#row(tie, byName.get(tie.array))),
    );
    byId("tie-change").hidden = undo === null;
    byId("tie-changed").textContent =
      plural(ties.length, "tie") + (time ? `, changed ${moment(time)}` : "") + (by ? ` by ${by}` : "");
  }

  #row(tie, array) {
    const judged = array?.ties?.find((each) =>
      ["lat", "lon", "accuracy_m", "time"].every((name) => (each[name] ?? null) === (tie[name] ?? null)),
    );
    // An epoch of a release up to 0.4.0 has only one cause for all of an array's ties.
    const cause = array?.ties ? judged?.rejected : array?.tie_rejected;
    let [tone, state] = judged ? ["good", "in use"] : ["calibrating", "waiting for the calibration"];
    if (cause) [tone, state] = ["bad", `set aside: ${cause}`];
    if (this.#set.unheard.includes(tie.array)) [tone, state] = ["warn", "no array of this name has reported"];
    const remove = element("button", "quiet", "Remove");
    // Two ties that differ only in a column that is not shown must still get rows of their own.
    remove.value = lineOf(tie);
    remove.onclick = () => this.#remove(remove.value);
    if (this.#held?.going.has(remove.value))
      [tone, remove.disabled, remove.textContent] = ["silent", true, "Removed"];
    return item({
      tone,
      title: tie.array,
      aside: remove,
      text: `${coordinates(tie)} ±${tie.accuracy_m} m · ${state}`,
    });
  }

  #add() {
    const [array, lat, lon, accuracy] = ["array", "lat", "lon", "accuracy"].map(
      (name) => byId(`tie-${name}`).value,
    );
    const [button, typed] = [byId("tie-add"), () => [...byId("tie-form").elements].map((each) => each.value).join()];
    // A fix taken today belongs to the array's present placement, even if it has been moved.
    if (this.#adding?.typed !== typed()) this.#adding = { typed: typed(), time: Math.round(nowS()) };
    const adding = this.#adding;
    const line = lineOf({ array, lat, lon, accuracy_m: accuracy, time: adding.time });
    // An earlier try may have been stored, though its answer was lost.
    const isStored = (tie) => adding.isUnsure && tie.array === array.trim() && tie.time === adding.time;
    button.disabled = true;
    this.#queue(async () => {
      const set = await rewrite((ties) => [...ties.filter((tie) => !isStored(tie)).map(lineOf), line])
        .catch((error) => {
          adding.isUnsure ||= isUnsure(error);
          throw error;
        })
        .finally(() => (button.disabled = false));
      if (typed() === adding.typed) byId("tie-form").reset();
      this.#adding = null;
      return set;
    });
  }

  #remove(line) {
    this.#held ??= { ties: this.#set.ties, going: new Set() };
    const held = this.#held;
    if (held.going.has(line)) return;
    held.going.add(line);
    held.untilMs = Infinity;
    this.#queue(() =>
      rewrite((ties) => ties.map(lineOf).filter((each) => each !== line))
        .catch((error) => {
          held.going.delete(line);
          throw error;
        })
        .finally(() => (held.untilMs = performance.now() + LINGER_MS)),
    );
    this.#page.render();
  }

  #queue(edit) {
    this.#edits = this.#edits.then(async () => {
      try {
        this.#set = await edit();
        say(byId("tie-error"), "");
      } catch (error) {
        const overtaken = "somebody else has just changed the ties. Look at them, and try again.";
        const cause = error.status === CONFLICT ? overtaken : error.message;
        const unsure = `Not sure whether that was saved, as ${cause}. Look at the ties before you try again.`;
        say(byId("tie-error"), isUnsure(error) ? unsure : `Not saved: ${cause}`);
        byId("tie-error").scrollIntoView({ block: "nearest" });
      }
      this.#page.render();
    });
  }
}

const isUnsure = (error) => error.status === undefined || error.status >= 500;

function lineOf(tie) {
  return COLUMNS.map((name) => `"${String(tie[name] ?? "").replaceAll('"', '""')}"`).join(",");
}

async function rewrite(change) {
  for (let attempt = 1; ; attempt++) {
    const { ties, version } = await get("ties");
    const lines = change(ties);
    try {
      return await put("ties", [COLUMNS.join(), ...lines].join("\n"), { if_version: version, empty: true });
    } catch (error) {
      // The file is the page's own, so its lines mean nothing to the operator.
      error.message = error.message.replace(/^line \d+: | on line \d+/g, "");
      if (error.status !== CONFLICT || attempt === ATTEMPTS) throw error;
    }
  }
}
