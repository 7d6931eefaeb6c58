// Test sounds that the service has not confirmed. Each is in the browser's storage before it is sent, since a
// crew makes them where there is no network, and could not say afterwards just where and when.

import { isPassing, post, sleep } from "./api.js";
import { byId, element, fill, moment } from "./dom.js";
import { csvOf, withoutLine } from "./fixes.js";
import { randomKey, session } from "./session.js";

const PREFIX = "soundfix-sound/";
const TIMEOUT_MS = 10000;
const RETRY_MS = 2000;

const keep = (unsent) => localStorage.setItem(PREFIX + unsent.key, JSON.stringify(unsent));
const discard = (unsent) => localStorage.removeItem(PREFIX + unsent.key);

/** Oldest first. One that is `held` has the reason why it waits for the operator's word. */
function unsentSounds() {
  return Object.keys(localStorage)
    .filter((name) => name.startsWith(PREFIX))
    .map((name) => JSON.parse(localStorage.getItem(name)))
    .map((each) => (each.signIn === session.tokenDigest ? each : { ...each, held: "it was entered with another token" }))
    .sort((a, b) => a.madeMs - b.madeMs);
}

export class UnsentSounds {
  #failure = "";
  #sending = null;
  #listener;

  /** The listener has saved(answer), and refused(sound, error), which returns whether it has taken the sound back. */
  constructor(listener) {
    this.#listener = listener;
    this.#send();
  }

  /** `sound` has the cells of a row of test sounds. */
  add(sound) {
    keep({ key: randomKey(), madeMs: Date.now(), signIn: session.tokenDigest, sound });
    this.#send();
  }

  #send() {
    this.#render();
    this.#sending ??= this.#sendAll().finally(() => (this.#sending = null));
  }

  async #sendAll() {
    for (let unsent; (unsent = unsentSounds().find((each) => !each.held)); this.#render()) {
      try {
        const options = { key: unsent.key, timeoutMs: TIMEOUT_MS };
        const answer = await post("test-sounds", csvOf(unsent.sound), {}, options).catch(withoutLine);
        discard(unsent);
        this.#failure = "";
        this.#listener.saved(answer);
      } catch (error) {
        if (isPassing(error)) {
          this.#failure = error.message;
          this.#render();
          await sleep(RETRY_MS);
        } else if (this.#listener.refused(unsent.sound, error)) discard(unsent);
        else keep({ ...unsent, held: error.message });
      }
    }
  }

  #render() {
    fill(byId("unsent-sounds"), unsentSounds().map(this.#row, this));
  }

  #row(unsent) {
    const { sound, held, key, signIn } = unsent;
    // A test sound shows roughly where arrays are, so another token is not told its place.
    const where = signIn === session.tokenDigest ? `, at ${sound.lat}, ${sound.lon}` : "";
    const what = `the test sound of ${moment(sound.time)}${where}`;
    if (!held && !this.#failure) return element("li", "banner", `Saving: ${what}`);
    if (!held) return element("li", "banner bad", `Not saved yet, as ${this.#failure}: ${what}. Trying again…`);
    const button = (text, act) => Object.assign(element("button", "", text), { value: `${text} ${key}`, onclick: act });
    const sendAgain = () => {
      keep({ ...unsent, held: undefined, signIn: session.tokenDigest });
      this.#send();
    };
    const choices = [button("Discard it", () => (discard(unsent), this.#render())), button("Send it again", sendAgain)];
    return element("li", "banner bad", `Not saved, as ${held}: ${what}. `, element("div", "choices", ...choices));
  }
}
