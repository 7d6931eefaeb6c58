// Marking the incident on show. Every mark is added to the earlier ones, and a typed note is never dropped.

import { call } from "./api.js";
import { byId, capital, fill, item, moment } from "./dom.js";

const TONES = { seen: "other", confirmed: "good", false: "silent" };

export class Marking {
  #id = null;
  /** The marks that this page has made, and the notes that it failed to save, by incident. */
  #own = new Map();
  #unsaved = new Map();
  #sending = Promise.resolve();
  #hasTapped = false;
  #ranger;
  #page;

  /** `ranger` has the `store`. `page` has render() and report(promise). */
  constructor(ranger, page) {
    [this.#ranger, this.#page] = [ranger, page];
    for (const button of byId("verdicts").children) button.onclick = () => this.#send(button.value);
    byId("note-form").onsubmit = (event) => {
      event.preventDefault();
      this.#saveNote();
    };
    // Before any verdict, the field is most likely being left to tap one.
    byId("note").onchange = () => this.#hasTapped && this.#saveNote();
    document.addEventListener("visibilitychange", () => document.hidden && this.#saveNote());
    addEventListener("pagehide", () => this.#saveNote());
  }

  /** Turn to another incident, or with null to none. */
  select(id) {
    this.#saveNote();
    [this.#id, this.#hasTapped] = [id, false];
    byId("note").value = this.#unsaved.get(id) ?? "";
    this.#unsaved.delete(id);
  }

  render() {
    const { store } = this.#ranger;
    const [incident, standing] = [store.incidents.get(this.#id), store.standingMark(this.#id)];
    for (const button of byId("verdicts").children) button.ariaPressed = button.value === standing?.verdict;
    const row = (mark) =>
      item({
        tone: TONES[mark.verdict],
        title: capital(mark.verdict),
        tags: [incident && !incident.isCoveredBy(mark) && "new sounds since"],
        aside: moment(mark.time),
        text: [mark.by, mark.note].filter(Boolean).join(": "),
      });
    fill(byId("marks"), store.marksOf(this.#id).map(row).reverse());
  }

  #saveNote() {
    if (this.#id !== null && byId("note").value.trim()) this.#send();
  }

  /** With no verdict, the note is added under the one that stands, and covers no more than that did. */
  #send(verdict) {
    const [id, note] = [this.#id, byId("note").value.trim()];
    const cursor = this.#ranger.store.incidents.get(id)?.cursor;
    byId("note").value = "";
    this.#hasTapped = true;
    const sent = this.#sending.then(async () => {
      const earlier = verdict ? undefined : (this.#ranger.store.standingMark(id) ?? this.#own.get(id));
      const wish = {
        verdict: verdict ?? earlier?.verdict ?? "seen",
        note,
        cursor: earlier?.cursor ?? cursor,
      };
      const options = { method: "PUT", body: JSON.stringify(wish), keepalive: true };
      const mark = await (await call(`incidents/${id}/mark`, {}, options)).json();
      this.#own.set(id, mark);
      this.#ranger.store.addMark(mark);
      this.#page.render();
    });
    this.#sending = sent.catch(() => {
      if (id === this.#id) byId("note").value = `${note} ${byId("note").value}`.trim();
      else this.#unsaved.set(id, note);
    });
    this.#page.report(sent);
  }
}
