// Tells the ranger of a new incident: by sound and vibration, on a button over the map, and in the tab's title.

import { nowS } from "./api.js";
import { cautionsOf } from "./cautions.js";
import { byId, capital, duration, toneOf } from "./dom.js";

const MUTED_KEY = "soundfix-muted";
// A burst of incidents rings once in this long.
const RING_EVERY_MS = 5000;
const [TONES_HZ, TONE_S] = [[880, 660, 880, 660], 0.18];
const VIBRATION_MS = [300, 100, 300];

export class Alarm {
  #unseen;
  #audio = null;
  #rangMs = -Infinity;
  #isDue = false;
  /** Whether the last ring could not be heard. */
  #wasSilent = false;
  #cued = null;

  /** `unseen` is that of the `News`. `onOpen` is given the line whose button was tapped. */
  constructor(unseen, onOpen) {
    this.#unseen = unseen;
    // A browser plays no sound until the page has been touched. What came meanwhile rings then.
    for (const gesture of ["click", "keydown"])
      addEventListener(gesture, async () => {
        await (this.#audio ??= new AudioContext()).resume();
        if (this.#wasSilent && this.#unseen.size && this.#isOn()) this.ring();
      });
    byId("alarm").onclick = () => {
      // The tap that first lets the page play sound reaches this button before the window.
      if (this.#isOn()) localStorage.setItem(MUTED_KEY, "true");
      else localStorage.removeItem(MUTED_KEY);
    };
    byId("cue-open").onclick = () => {
      this.#unseen.clear();
      onOpen(this.#cued);
    };
    byId("cue-close").onclick = () => this.#unseen.clear();
  }

  /** A phone may take the sound away again, as for a call. */
  #isOn() {
    return this.#audio?.state === "running" && localStorage.getItem(MUTED_KEY) === null;
  }

  /** Ring now, or as soon as the pause after the last ring is over. */
  ring() {
    if (this.#isDue) return;
    const waitMs = this.#rangMs + RING_EVERY_MS - performance.now();
    this.#isDue = true;
    if (waitMs > 0) setTimeout(() => this.#sound(), waitMs);
    else this.#sound();
  }

  #sound() {
    this.#isDue = false;
    this.#wasSilent = !this.#isOn();
    if (this.#wasSilent) return;
    this.#rangMs = performance.now();
    navigator.vibrate?.(VIBRATION_MS);
    const [tone, startS] = [new OscillatorNode(this.#audio, { type: "square" }), this.#audio.currentTime];
    TONES_HZ.forEach((hz, index) => tone.frequency.setValueAtTime(hz, startS + index * TONE_S));
    tone.connect(new GainNode(this.#audio, { gain: 0.3 })).connect(this.#audio.destination);
    tone.start(startS);
    tone.stop(startS + TONES_HZ.length * TONE_S);
  }

  /** The incident `onShow` needs no cue. `whereOf` words a place. */
  render(onShow, whereOf) {
    for (const { event, incident } of this.#unseen.values()) if (incident === onShow) this.#unseen.delete(event);
    const lines = [...this.#unseen.values()];
    const { size } = new Set(lines.map((line) => line.incident ?? line.event));
    Object.assign(byId("alarm"), { ariaPressed: this.#isOn(), textContent: `Alarm ${this.#isOn() ? "on" : "off"}` });
    byId("unarmed").hidden = this.#isOn() || localStorage.getItem(MUTED_KEY) !== null;
    document.title = size ? `(${size}) soundfix` : "soundfix";
    byId("cue").hidden = !size;
    if (!size) return;
    // A saw keeps making sounds, which must not take a shot off the button.
    const line = (this.#cued = lines.findLast(({ kind }) => toneOf(kind) === "gunshot") ?? lines.at(-1));
    const cautions = cautionsOf(line).map(({ brief }) => brief);
    const where = line.status === "delayed" ? "no position yet" : whereOf(line);
    const parts = [capital(line.kind), `${duration(nowS() - line.time)} ago`, where, ...cautions];
    byId("cue").className = `banner ${toneOf(line.kind)}`;
    byId("cue-open").textContent = parts.filter(Boolean).join(", ") + (size > 1 ? `, and ${size - 1} more` : "");
  }
}
