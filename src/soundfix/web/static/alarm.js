// Tells the ranger of a new incident: by sound and vibration, on a button over the map, and in the tab's title.

import { nowS } from "./api.js";
import { byId, capital, duration, toneOf } from "./dom.js";

const MUTED_KEY = "soundfix-muted";
// A burst of incidents rings once in this long.
const RING_EVERY_MS = 5000;
const [TONES_HZ, TONE_S] = [[880, 660, 880, 660], 0.18];
const VIBRATION_MS = [300, 100, 300];

export class Alarm {
  /** The newest line of each incident, or sound with no position yet, that the ranger has not looked at. */
  #unseen = new Map();
  #audio = null;
  #rangMs = -Infinity;

  /** `onOpen` is given an incident's id, or null for the list. */
  constructor(onOpen) {
    // A browser plays no sound until the page has been touched.
    for (const gesture of ["click", "keydown"])
      addEventListener(gesture, () => (this.#audio ??= new AudioContext()).resume());
    byId("alarm").onclick = () => {
      // The tap that first lets the page play sound reaches this button before the window.
      if (this.#isOn()) localStorage.setItem(MUTED_KEY, "true");
      else localStorage.removeItem(MUTED_KEY);
    };
    byId("cue-open").onclick = () => {
      const newest = [...this.#unseen.values()].at(-1);
      this.#unseen.clear();
      onOpen(newest?.incident ?? null);
    };
    byId("cue-close").onclick = () => this.#unseen.clear();
  }

  #isOn() {
    return this.#audio !== null && localStorage.getItem(MUTED_KEY) === null;
  }

  /** Take a line that is news. */
  ring(line) {
    if (toneOf(line.kind) === "other") return;
    this.#unseen.set(line.status === "located" ? line.incident : line.event, line);
    if (!this.#isOn() || performance.now() - this.#rangMs < RING_EVERY_MS) return;
    this.#rangMs = performance.now();
    navigator.vibrate?.(VIBRATION_MS);
    const [tone, startS] = [new OscillatorNode(this.#audio, { type: "square" }), this.#audio.currentTime];
    TONES_HZ.forEach((hz, index) => tone.frequency.setValueAtTime(hz, startS + index * TONE_S));
    tone.connect(new GainNode(this.#audio, { gain: 0.3 })).connect(this.#audio.destination);
    tone.start(startS);
    tone.stop(startS + TONES_HZ.length * TONE_S);
  }

  /** What has left the store, or is on show, needs no cue. `whereOf` words a place. */
  render(store, selected, whereOf) {
    for (const id of this.#unseen.keys())
      if (id === selected || !(store.incidents.has(id) || store.unlocated.has(id))) this.#unseen.delete(id);
    const [{ size }, newest] = [this.#unseen, [...this.#unseen.values()].at(-1)];
    Object.assign(byId("alarm"), { ariaPressed: this.#isOn(), textContent: `Alarm ${this.#isOn() ? "on" : "off"}` });
    document.title = size ? `(${size}) soundfix` : "soundfix";
    byId("cue").hidden = !size;
    if (!size) return;
    const place = store.incidents.get(newest.incident)?.place;
    const parts = [capital(newest.kind), `${duration(nowS() - newest.time)} ago`, place && whereOf(place)];
    byId("cue").className = `banner ${toneOf(newest.kind)}`;
    byId("cue-open").textContent = parts.filter(Boolean).join(", ") + (size > 1 ? `, and ${size - 1} more` : "");
  }
}
