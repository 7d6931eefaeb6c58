// Marking the incident on show. Every mark is added to the earlier ones, and a typed note is never dropped.

import { byId, capital, element, fill, item, moment, say } from "./dom.js";
import { settle, SETTLE_MS } from "./taps.js";
import { discard, Sender, unsentMarks } from "./unsent.js";
import { covers, isNote, NOTE, wordsOf } from "./verdicts.js";

const TONES = { seen: "other", confirmed: "good", false: "silent" };
// A mark that takes longer than this is shown as not saved.
const PATIENCE_MS = 3000;
// After a take-back the button may come to name another ranger's verdict. An impatient tap must not end that.
const REST_MS = 3000;

const titleOf = (mark) => (isNote(mark) ? "Note" : mark.take_back ? "Taking back" : capital(mark.verdict));

export class Marking {
  #id = null;
  #hasTapped = false;
  /** The incident's cursor and verdicts as they were last drawn. The store may be ahead, or have dropped it. */
  #cursor = null;
  #verdicts = [];
  #ruling;
  #lastTap = {};
  #restsUntilMs = 0;
  #ranger;
  #sender;

  /** `ranger` has the `store`. `page` has render(). */
  constructor(ranger, page) {
    this.#ranger = ranger;
    this.#sender = new Sender((mark) => {
      if (mark.ends !== undefined && mark.incident === this.#id) this.#restsUntilMs = performance.now() + REST_MS;
      ranger.store.addMark(mark);
      page.render();
    });
    const verdicts = byId("verdicts");
    for (const button of verdicts.children) button.onclick = () => this.#add(button.value);
    byId("take-back").onclick = () => this.#mayTakeBack() && this.#add("seen", { take_back: true, ends: this.#ruling.time });
    byId("note-form").onsubmit = (event) => {
      event.preventDefault();
      this.saveNote();
    };
    // A note goes with the verdict that is tapped next, so reaching for one is not leaving the field.
    verdicts.onmousedown = (event) => event.preventDefault();
    byId("note").onblur = (event) => this.#hasTapped && !verdicts.contains(event.relatedTarget) && this.saveNote();
    document.addEventListener("visibilitychange", () => document.hidden && this.saveNote());
    addEventListener("pagehide", () => this.saveNote());
  }

  /** Turn to another incident, or with null to none. */
  select(id) {
    this.saveNote();
    [this.#id, this.#hasTapped, this.#cursor, this.#verdicts] = [id, false, null, []];
    this.#restsUntilMs = 0;
  }

  /** Resolves once what has been typed is saved, with every mark before it. */
  saveNote() {
    if (this.#id !== null && byId("note").value.trim()) this.#add();
    return this.#sender.send();
  }

  render() {
    const { store } = this.#ranger;
    const [sounds, ruling] = [store.soundsOf(this.#id), store.rulingMark(this.#id)];
    const isRefused = ["unknown", "elsewhere"].includes(store.unplaced.get(this.#id)?.status);
    [this.#cursor, this.#verdicts] = [sounds?.cursor ?? (isRefused ? null : this.#cursor), store.verdictsOf(this.#id)];
    // A verdict is on the sounds that were shown, so there can be none before any are.
    const disabled = this.#cursor === null;
    for (const button of byId("verdicts").children)
      Object.assign(button, { disabled, ariaPressed: !disabled && button.value === ruling?.verdict });
    const decided = !disabled && ruling?.verdict !== "seen" && ruling?.verdict;
    this.#ruling = decided ? ruling : undefined;
    byId("take-back").disabled = !this.#mayTakeBack();
    say(byId("take-back"), decided && `Take back ${capital(decided)}`);
    for (const node of ["verdicts", "take-back"].map(byId))
      settle(node, `${this.#id} ${disabled} ${decided || ""} ${node.offsetTop}`);
    const tagOf = (mark) =>
      mark.incident !== this.#id
        ? `made on ${mark.incident}`
        : sounds && !isNote(mark) && !covers(mark, sounds) && "new sounds since";
    const words = wordsOf(store.marksOf(this.#id));
    const row = (mark, index) =>
      item({
        tone: TONES[mark.verdict],
        title: capital(words[index]),
        tags: [tagOf(mark)],
        aside: moment(mark.time),
        text: [mark.by, mark.note].filter(Boolean).join(": "),
      });
    const noted = store.marksOf(this.#id).findLast(({ note }) => note);
    say(byId("last-note"), noted && [noted.by, noted.note].filter(Boolean).join(": "));
    byId("note-full").hidden = byId("note").value.length < byId("note").maxLength;
    fill(byId("marks"), store.marksOf(this.#id).map(row).reverse());
  }

  /** While a verdict or a take-back is on its way, the verdict that the button names is about to change. */
  #mayTakeBack() {
    const isOnItsWay = ({ incident, wish, held }) => incident === this.#id && (wish.verdict !== "seen" || wish.take_back) && !held;
    return Boolean(this.#ruling) && performance.now() >= this.#restsUntilMs && !unsentMarks().some(isOnItsWay);
  }

  /** Say which marks are not saved, for as long as they are not. */
  renderUnsent() {
    fill(
      byId("unsent"),
      unsentMarks().map((unsent) => this.#unsentRow(unsent)),
    );
    for (const choices of byId("unsent").querySelectorAll(".choices")) settle(choices, choices.offsetTop);
  }

  #unsentRow(unsent) {
    const { wish, about, held, madeMs } = unsent;
    const what = `${titleOf(wish)} on ${about}${wish.note && `, "${wish.note}"`}`;
    const cause = this.#sender.failure || (Date.now() - madeMs > PATIENCE_MS && "the site has not answered");
    if (!held && !cause) return element("li", "banner", `Saving: ${what}`);
    if (!held) return element("li", "banner bad", `Not saved yet, as ${cause}: ${what}. Trying again…`);
    const button = (text, act) => Object.assign(element("button", "", text), { value: `${text} ${unsent.key}`, onclick: act });
    const choices = [
      button("Discard it", () => discard(unsent)),
      button("Send it anyway", () => this.#sender.release(unsent)),
    ];
    return element("li", "banner bad", `Not saved, as ${held}: ${what}. `, element("div", "choices", ...choices));
  }

  /** With no verdict it is only a note, which leaves the verdict as it is. */
  #add(verdict, more = {}) {
    const incident = this.#ranger.store.incidents.get(this.#id);
    const wish = { ...(verdict ? { verdict, cursor: this.#cursor, ...more } : NOTE), note: byId("note").value.trim() };
    const tap = { what: `${this.#id} ${titleOf(wish)}`, atMs: performance.now() };
    // A key can be pressed twice too.
    if (!wish.note && tap.what === this.#lastTap.what && tap.atMs - this.#lastTap.atMs < SETTLE_MS) return;
    this.#lastTap = tap;
    const about = incident ? `the ${incident.kind} of ${moment(incident.lastS)}` : `incident ${this.#id}`;
    this.#sender.add(this.#id, about, wish, this.#verdicts);
    byId("note").value = "";
    this.#hasTapped = true;
    this.renderUnsent();
  }
}
