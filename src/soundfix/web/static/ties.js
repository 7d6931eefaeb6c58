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
    let [tone, state] =
      array?.lat === undefined ? ["calibrating", "waiting for the calibration"] : ["good", "in use"];
    if (array?.tie_rejected) [tone, state] = ["bad", `set aside: ${array.tie_rejected}`];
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
    const [form, button] = [byId("tie-form"), byId("tie-add")];
    // A fix taken today belongs to the array's present placement, even if it has been moved.
    const line = lineOf({ array, lat, lon, accuracy_m: accuracy, time: Math.round(nowS()) });
    button.disabled = true;
    this.#queue(async () => {
      const set = await rewrite((lines) => [...lines, line]).finally(() => (button.disabled = false));
      form.reset();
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
      rewrite((lines) => lines.filter((each) => each !== line))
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
        say(byId("tie-error"), `Not saved: ${error.status === CONFLICT ? overtaken : error.message}`);
      }
      this.#page.render();
    });
  }
}

function lineOf(tie) {
  return COLUMNS.map((name) => `"${String(tie[name] ?? "").replaceAll('"', '""')}"`).join(",");
}

async function rewrite(change) {
  for (let attempt = 1; ; attempt++) {
    const { ties, version } = await get("ties");
    const lines = change(ties.map(lineOf));
    try {
      return await put("ties", [COLUMNS.join(), ...lines].join("\n"), { if_version: version, empty: true });
    } catch (error) {
      if (error.status !== CONFLICT || attempt === ATTEMPTS) throw error;
    }
  }
}
