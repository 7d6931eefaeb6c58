// The operator's list of ties, and its edits.
//
// Each edit names only the ties that it adds or removes, or the change that it undoes, so none can take
// away what another operator has entered meanwhile.

import { get, isPassing, nowS, post } from "./api.js";
import { randomKey } from "./session.js";
import { byId, coordinates, element, fill, item, moment, plural, say } from "./dom.js";
import { csvOf, Edits, ownPosition, Removals, withoutLine } from "./fixes.js";
import { KnownSounds } from "./known_sounds.js";

const LISTED = { limit: 1000 };
const MOST_NAMES = 5;
const UPLOAD_TIMEOUT_MS = 300000;

/** A dropped minus sign gives a mirror image of the site, which sounds are slow to show. */
function whereOnEarth(ties) {
  if (!ties.length) return "";
  const { lat, lon } = [...ties].sort((one, other) => one.lon - other.lon)[ties.length >> 1];
  const words = (deg, less, more) => `${Math.abs(deg).toFixed(2)}° ${deg < 0 ? less : more}`;
  return `. Check that the site lies ${words(lat, "south", "north")} of the equator and ${words(lon, "west", "east")} of Greenwich.`;
}

export class Ties {
  #set = { version: 0, ties: [], num_ties: 0, unheard: [] };
  /** The changes that Undo takes back, the next one last. Another page's never joins them unasked. */
  #undoable = null;
  /** The form as it was last sent, until that has been stored. */
  #adding = null;
  #suggested = null;
  /** The version before a change whose answer was lost, until that change has been found. */
  #unansweredAfter = null;
  #removals = new Removals();
  #edits;
  #sounds;
  #page;

  /** `page` has render(). */
  constructor(page) {
    [this.#page, this.#edits] = [page, new Edits(page, byId("tie-error"), "ties", byId("tie-done"))];
    this.#sounds = new KnownSounds(page);
    byId("tie-form").onsubmit = (event) => {
      event.preventDefault();
      this.#add();
    };
    byId("tie-here").onclick = async () => {
      const typed = () => ["lat", "lon"].map((name) => byId(`tie-${name}`).value).join();
      const before = typed();
      try {
        const fix = await ownPosition();
        // The phone may take half a minute, and what was typed meanwhile is the operator's later word.
        if (typed() === before) for (const [name, value] of Object.entries(fix)) byId(`tie-${name}`).value = value;
      } catch (error) {
        this.#edits.complain(error.message);
      }
    };
    byId("tie-file").onchange = ({ target }) => {
      const [[file], query] = [target.files, { moved: byId("tie-moved").checked }];
      this.#edits.queue(() =>
        this.#change("ties", file, query, { timeoutMs: UPLOAD_TIMEOUT_MS }).finally(() => (target.value = "")),
      );
    };
    byId("tie-undo").onclick = (event) => event.detail > 1 || this.#undo();
  }

  /** Start a tie for an array that was tapped, unless one for another is being typed. */
  suggest(array) {
    const name = byId("tie-array");
    const isBegun = name.value !== this.#suggested || byId("tie-lat").value || byId("tie-lon").value;
    if (!name.value || !isBegun) name.value = this.#suggested = array;
  }

  get version() {
    return this.#set.version;
  }

  async refresh() {
    const before = this.#set;
    // A site with more ties than are listed shows those of the array that is named in the form.
    const array = before.num_ties > LISTED.limit ? byId("tie-array").value.trim() || null : null;
    const [set] = await Promise.all([get("ties", { ...LISTED, array }), this.#sounds.refresh()]);
    // The answer may arrive after that of a later edit.
    if (this.#set === before) this.#set = set;
    this.#undoable ??= set.to_undo ? [set.to_undo] : [];
    this.#findUnanswered(set);
  }

  /** A change may be stored though its answer is lost. Undo must then take back that one, and no earlier one. */
  #findUnanswered({ to_undo: change }) {
    if (this.#unansweredAfter === null || !(change?.version > this.#unansweredAfter)) return;
    if (!(this.#undoable ??= []).some(({ version }) => version >= change.version)) this.#undoable.push(change);
    this.#unansweredAfter = null;
  }

  /** The arrays of the listed ties that have never reported. */
  get unheard() {
    return this.#set.unheard;
  }

  /** `arrays` are the calibration's lines. */
  render(arrays) {
    const { ties, num_ties, time, by } = this.#set;
    const rows = this.#removals.shown(ties);
    const listed = new Set(rows.map(([tie]) => tie.array));
    const byName = new Map(arrays.filter(({ array }) => listed.has(array)).map((array) => [array.array, array]));
    fill(
      byId("ties"),
      rows.map(([tie, isGoing], index) => this.#row(tie, byName.get(tie.array), index, isGoing)),
    );
    const part = num_ties > LISTED.limit && "Only the newest ties are listed. Name an array in the form above to see its own.";
    say(byId("tie-note"), part);
    const last = this.#undoable?.at(-1);
    byId("tie-change").hidden = !time && !last;
    byId("tie-changed").textContent =
      plural(num_ties, "tie") + (time ? `, changed ${moment(time)}` : "") + (by ? ` by ${by}` : "") + whereOnEarth(ties);
    say(byId("tie-undo"), last && `Undo: ${describe(last)}`);
    this.#sounds.render();
  }

  #row(tie, array, index, isGoing) {
    const judged = array?.ties?.find((each) =>
      ["lat", "lon", "accuracy_m", "time"].every((name) => (each[name] ?? null) === (tie[name] ?? null)),
    );
    // An epoch of a release up to 0.4.0 has only one cause for all of an array's ties.
    const cause = array?.ties ? judged?.rejected : array?.tie_rejected;
    let [tone, state] = judged ? ["good", "in use"] : ["calibrating", "waiting for the calibration"];
    if (!array && this.#page.focus.isLarge) state = "not inside the dashed square";
    if (judged && movedSince(tie, array)) [tone, state] = ["silent", "in use for a place that the array has left"];
    if (cause) [tone, state] = ["bad", `set aside: ${cause}`];
    if (this.#set.unheard.includes(tie.array)) [tone, state] = ["warn", "no array of this name has reported"];
    const remove = element("button", "quiet", isGoing ? "Removed" : "Remove");
    // Two ties that differ only in a column that is not shown must still get rows of their own.
    [remove.value, remove.disabled] = [JSON.stringify(tie), isGoing];
    remove.onclick = () => this.#remove(index, remove.value);
    return item({
      tone: isGoing ? "silent" : tone,
      title: tie.array,
      aside: remove,
      text: `${coordinates(tie)} ±${tie.accuracy_m} m · ${state}`,
    });
  }

  #add() {
    const fields = () => ["array", "lat", "lon", "accuracy"].map((name) => byId(`tie-${name}`).value);
    const [[array, lat, lon, accuracy_m], button] = [fields(), byId("tie-add")];
    // A fix taken today belongs to the array's present placement, even if it has been moved. A form that is
    // sent again keeps its time, so that it is stored once.
    if (this.#adding?.typed !== fields().join()) this.#adding = { typed: fields().join(), time: Math.round(nowS()) };
    const [adding, moved] = [this.#adding, byId("tie-moved").checked];
    const file = csvOf({ array, lat, lon, accuracy_m, time: adding.time });
    button.disabled = true;
    this.#edits.queue(async () => {
      await this.#change("ties", file, { moved })
        .catch(withoutLine)
        .finally(() => (button.disabled = false));
      if (fields().join() === adding.typed) byId("tie-form").reset();
      this.#adding = null;
    });
  }

  #remove(index, text) {
    const edit = this.#removals.begin(this.#set.ties, index, text, (tie) =>
      this.#change("ties/remove", JSON.stringify({ ties: [tie] })),
    );
    if (edit) this.#edits.queue(edit);
    this.#page.render();
  }

  #undo() {
    const last = this.#undoable.at(-1);
    last.key ??= randomKey();
    this.#removals.release();
    this.#edits.queue(async () => {
      this.#set = await post("ties/undo", JSON.stringify({ version: last.version }), LISTED, { key: last.key });
      this.#undoable = this.#undoable.filter((each) => each !== last);
      say(byId("tie-done"), describeUndo(last, this.#set));
    });
  }

  async #change(path, body, query = {}, options = {}) {
    const { version } = this.#set;
    this.#set = await post(path, body, { ...LISTED, ...query }, options).catch((error) => {
      if (isPassing(error)) this.#unansweredAfter = version;
      throw error;
    });
    // The word that arrays were moved holds for one change, or every later tie would claim another move.
    if (query.moved) byId("tie-moved").checked = false;
    const { change, changed, ignored_columns: ignored = [] } = this.#set;
    if (changed) (this.#undoable ??= []).push(change);
    this.#findUnanswered(this.#set);
    const done = changed ? `Saved: ${describe(change)}.` : "The ties were already so.";
    say(byId("tie-done"), done + (ignored.length ? ` These columns were ignored: ${ignored.join(", ")}.` : ""));
    if (!ignored.length) return;
    this.#page.render();
    byId("tie-done").scrollIntoView({ block: "nearest" });
  }
}

function movedSince(tie, array) {
  return array.changes?.some(({ what, time }) => what === "moved" && time > (tie.time ?? -Infinity));
}

/** Say what the undoing of a change did, which is less than was asked if others have been at the same ties. */
function describeUndo(asked, { changed, change }) {
  const cause = "has since been replaced, or entered by another operator too";
  if (!changed) return `Nothing was undone. Your change (${describe(asked)}) ${cause}.`;
  const isWhole = change.num_removed === asked.num_added && change.num_added === asked.num_removed;
  return isWhole ? `Undone: ${describe(asked)}.` : `Partly undone: this ${describe(change)}. The rest ${cause}.`;
}

/** Return a change in words, such as "added a1, a2". */
function describe(change) {
  const names = (what) => {
    const more = change[`num_${what}`] - MOST_NAMES;
    return `${what} ${change[what].slice(0, MOST_NAMES).join(", ")}${more > 0 ? ` and ${more} more` : ""}`;
  };
  const done = ["added", "removed"].filter((what) => change[what].length);
  return done.map(names).join("; ") || "put the ties in another order";
}
