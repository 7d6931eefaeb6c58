// The operator's list of test sounds, and the form that a crew enters one by.

import { get, nowS, post } from "./api.js";
import { byId, coordinates, element, fill, item, moment, say } from "./dom.js";
import { csvOf, Edits, ownPosition, Removals, withoutLine } from "./fixes.js";
import { UnsentSounds } from "./unsent_sounds.js";

const MOST_LISTED = 100;
// The causes change with the map too, and take a large site a moment to work out.
const CAUSES_EVERY_S = 30;
// A crew waits to learn whether its sound was heard.
const FRESH_EVERY_S = 4;
// The site allows a minute for a sound's time, so until then the time of a failed tap suits the next sound too.
const TAP_TIME_KEPT_MS = 60000;

const FIELDS = ["lat", "lon", "accuracy", "time"].map((name) => byId(`sound-${name}`));

export class KnownSounds {
  /** The newest first. */
  #sounds = [];
  /** Why some sounds are of no use, by the text of each. */
  #unused = { causes: new Map(), heard: new Map(), atS: -Infinity, listed: "[]" };
  /** Those that this page has removed, the last one last. */
  #removed = [];
  #removals = new Removals();
  #unsent;
  #edits;
  #page;

  /** `page` has render(). */
  constructor(page) {
    [this.#page, this.#edits] = [page, new Edits(page, byId("sound-error"), "test sounds")];
    this.#unsent = new UnsentSounds({
      saved: (answer) => (this.#take(answer), page.render()),
      refused: (sound, error) => this.#putBack(sound, error),
    });
    byId("sound-form").onsubmit = (event) => {
      event.preventDefault();
      this.#add();
    };
    byId("sound-undo").onclick = (event) => event.detail > 1 || this.#undo(this.#removed.at(-1));
    byId("sound-here").onclick = async ({ target }) => {
      // The phone may take half a minute to find itself, so the time is that of the tap.
      const timeS = nowS();
      target.disabled = true;
      try {
        const { lat, lon, accuracy } = await ownPosition();
        this.#unsent.add({ lat, lon, accuracy_m: accuracy, time: Math.round(timeS) });
        // The time of a tap that got no position must not pass to a sound that is typed later.
        if (!byId("sound-lat").value && !byId("sound-lon").value) byId("sound-form").reset();
        say(byId("sound-error"), "");
      } catch (error) {
        showTime(timeS);
        this.#edits.complain(error.message);
        setTimeout(this.#dropTime.bind(this), TAP_TIME_KEPT_MS, timeS, byId("sound-time").value);
      }
      target.disabled = false;
    };
  }

  /** A time that no place has been typed for must not pass to a later sound. */
  #dropTime(timeS, shown) {
    if (byId("sound-time").value !== shown || byId("sound-lat").value || byId("sound-lon").value) return;
    byId("sound-time").value = "";
    say(byId("sound-error"), `The sound of ${moment(timeS)} was not saved. To enter it, type its place and that time.`);
  }

  async refresh() {
    const [before, answer] = [this.#sounds, await get("test-sounds")];
    // The answer may arrive after that of a later edit.
    if (this.#sounds === before) this.#take(answer);
    const listed = JSON.stringify(this.#sounds);
    const isFresh = this.#sounds.some(({ time, time_accuracy_s }) => nowS() < time + time_accuracy_s + CAUSES_EVERY_S);
    if (listed === this.#unused.listed && nowS() < this.#unused.atS + (isFresh ? FRESH_EVERY_S : CAUSES_EVERY_S)) return;
    const { unused, heard } = await get("test-sounds/unused");
    const bySound = (rows) => new Map(rows.map((each) => [JSON.stringify(each.test_sound), each]));
    this.#unused = { causes: bySound(unused), heard: bySound(heard), atS: nowS(), listed };
  }

  render() {
    const rows = this.#removals.shown(this.#sounds).map(([sound, isGoing], index) => {
      const remove = element("button", "quiet", isGoing ? "Removed" : "Remove");
      remove.disabled = isGoing;
      remove.onclick = () => this.#remove(index, JSON.stringify(sound));
      const [unused, heard] = [this.#unused.causes, this.#unused.heard].map((each) => each.get(JSON.stringify(sound)));
      const words = unused ? `not used: ${unused.cause}` : heard?.words;
      const text = `${coordinates(sound)} ±${sound.accuracy_m} m${words ? ` · ${words}` : ""}`;
      const tone = words?.startsWith("not used") ? "bad" : words?.startsWith("heard") ? "good" : "other";
      return item({ tone: isGoing ? "silent" : tone, title: moment(sound.time), aside: remove, text });
    });
    fill(byId("sounds"), rows);
    say(byId("sound-undo"), this.#removed.length && `Undo: removed the sound of ${moment(this.#removed.at(-1).time)}`);
  }

  #undo(sound) {
    this.#removals.release();
    this.#edits.queue(async () => {
      this.#take(await post("test-sounds", csvOf({ ...sound, alt_m: sound.alt_m ?? "" })).catch(withoutLine));
      this.#removed = this.#removed.filter((each) => each !== sound);
    });
  }

  #take({ test_sounds }) {
    this.#sounds = test_sounds.slice(-MOST_LISTED).reverse();
  }

  #add() {
    if (!byId("sound-time").value) showTime(nowS());
    const [lat, lon, accuracy_m, local] = FIELDS.map(({ value }) => value);
    this.#unsent.add({ lat, lon, accuracy_m, time: new Date(local) / 1000 });
    byId("sound-form").reset();
    say(byId("sound-error"), "");
  }

  /** Return a refused sound to the form to be corrected, if that is on show and empty, and say whether it was. */
  #putBack({ lat, lon, accuracy_m, time }, error) {
    if (!byId("sound-form").checkVisibility() || FIELDS.some(({ value }) => value)) return false;
    [lat, lon, accuracy_m].forEach((value, index) => (FIELDS[index].value = value));
    showTime(time);
    this.#edits.complain(`Not saved: ${error.message}`);
    return true;
  }

  #remove(index, text) {
    const edit = this.#removals.begin(this.#sounds, index, text, async (sound) => {
      this.#take(await post("test-sounds/remove", JSON.stringify({ test_sounds: [sound] })));
      this.#removed.push(sound);
    });
    if (edit) this.#edits.queue(edit);
    this.#page.render();
  }
}

/** The field has no zone, and shows the phone's own. */
function showTime(timeS) {
  const localS = Math.round(timeS) - 60 * new Date(timeS * 1000).getTimezoneOffset();
  byId("sound-time").valueAsNumber = localS * 1000;
}
