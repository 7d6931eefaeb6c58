// Marks that the service has not confirmed. Each is in the browser's storage before it is sent, so it outlives
// a lost link, the page and a signing out. Each has a key, so sending it again adds nothing.

import { BRIEF, get, isPassing, nowS, put, sleep } from "./api.js";
import { randomKey, session } from "./session.js";
import { decides, NOTE } from "./verdicts.js";

const PREFIX = "soundfix-mark/";
const TIMEOUT_MS = 10000;
const RETRY_MS = 2000;

const nameOf = (mark) => `${mark.time} ${mark.by}`;
// A mark that release 0.6.0 left waiting has only the id of its signing in.
const isThisToken = ({ signIn }) => [session.tokenDigest, session.id].includes(signIn);
const signature = () => ({ signIn: session.tokenDigest, by: session.label });
const whose = ({ by }) => (by ? `, that of ${by}` : "");

/** Oldest first. One that is `held` has the reason why it waits for the ranger's word. */
export function unsentMarks() {
  return Object.keys(localStorage)
    .filter((name) => name.startsWith(PREFIX))
    .map((name) => JSON.parse(localStorage.getItem(name)))
    .map((each) => (isThisToken(each) ? each : { ...each, held: `it was made with another token${whose(each)}` }))
    .sort((a, b) => a.number - b.number);
}

const nextNumber = () => (unsentMarks().at(-1)?.number ?? 0) + 1;
const keep = (unsent) => localStorage.setItem(PREFIX + unsent.key, JSON.stringify(unsent));
export const discard = (unsent) => localStorage.removeItem(PREFIX + unsent.key);

/** Hold a verdict that would overrule another's. Its note goes on alone, as that overrules nobody. */
function holdVerdict(unsent, rival) {
  const held = `${rival.by} has marked it ${rival.verdict} meanwhile`;
  const { note } = unsent.wish;
  // Two tabs may both come here, and must not make two notes.
  if (note) keep({ ...unsent, key: `${unsent.key}-note`, wish: { ...NOTE, note }, shown: undefined });
  keep({ ...unsent, wish: { ...unsent.wish, note: "" }, held, rival: nameOf(rival) });
}

/** Return another's verdict that came while this one waited, and that this one would overrule. */
async function overtaking({ incident, wish, shown, own = [], madeMs, isReleased }) {
  if (!shown || isReleased || Math.abs(Date.now() - madeMs) < RETRY_MS) return;
  const { marks = [] } = await get(`incidents/${incident}`, {}, BRIEF);
  // A later mark of his own does not take back a verdict that he never saw.
  const mark = marks.findLast((each) => decides(each) && !own.includes(each.time));
  return mark && ![wish.verdict, "seen"].includes(mark.verdict) && !shown.includes(nameOf(mark)) && mark;
}

/** The last try under another token may have landed as its page closed. Its key counts only with that token. */
async function discardIfStored(unsent) {
  const { incident, wish, by, madeS } = unsent;
  const { marks } = await get(`incidents/${incident}`);
  const isSame = (mark) => ["verdict", "note", "cursor"].every((field) => mark[field] === wish[field]);
  if (marks.some((mark) => mark.by === by && mark.time >= madeS && isSame(mark))) discard(unsent);
}

export class Sender {
  /** Why the last try failed, until one succeeds. */
  failure = "";
  #sending = null;
  #onSaved;
  /** The marks that this page has saved. To have been shown one says nothing of those before it. */
  #saved = new Set();

  constructor(onSaved) {
    this.#onSaved = onSaved;
    // With no answer it stays held, which loses nothing.
    for (const unsent of unsentMarks().filter((each) => !isThisToken(each))) discardIfStored(unsent).catch(() => {});
    this.send();
  }

  /** `wish` is the request's body, and `about` names the incident for the ranger, who was shown `verdicts`. */
  add(incident, about, wish, verdicts) {
    const isOwn = (mark) => this.#saved.has(nameOf(mark));
    const shown = wish.verdict === "seen" && !wish.take_back ? undefined : verdicts.filter((mark) => !isOwn(mark)).map(nameOf);
    const own = verdicts.filter(isOwn).map((mark) => mark.time);
    const made = { madeMs: Date.now(), madeS: nowS() };
    keep({ key: randomKey(), number: nextNumber(), ...made, incident, about, wish, shown, own, ...signature() });
    this.send();
  }

  /** Send a held mark with the present token. An earlier try may have landed before them. */
  release(unsent) {
    // Another tab, or an earlier tap, may have dealt with it since it was drawn.
    if (localStorage.getItem(PREFIX + unsent.key) === null) return;
    const { wish, by, shown, rival } = unsent;
    const isOthers = !isThisToken(unsent) && by !== session.label;
    // The site signs a mark with the token that sends it, so a note must itself say who wrote it.
    const note = isOthers && wish.note ? `Written by ${by || "another ranger"}: ${wish.note}` : wish.note;
    // It may overrule only the verdict that the ranger was told of, and he was told of none for another token's.
    const known = isThisToken(unsent) && rival && { shown: [...shown, rival], isReleased: true };
    const fresh = { key: randomKey(), number: nextNumber(), held: undefined, rival: undefined };
    keep({ ...unsent, ...fresh, ...known, wish: { ...wish, note }, ...signature() });
    discard(unsent);
    this.send();
  }

  /** Resolves once every mark is saved or held. They go one at a time, since their order counts. */
  send() {
    return (this.#sending ??= this.#sendAll().finally(() => (this.#sending = null)));
  }

  async #sendAll() {
    for (let unsent; (unsent = unsentMarks().find((each) => !each.held)); ) {
      const options = { key: unsent.key, keepalive: true, timeoutMs: TIMEOUT_MS };
      // A try may wait in a paused node, and land after the ranger has discarded the mark.
      if (unsent.shown) {
        const known = [Math.max(0, ...unsent.shown.map(parseFloat)), ...(unsent.own ?? [])];
        options.headers = { "Marked-At": unsent.madeS, "Marks-Known": known.join(" ") };
      }
      try {
        const rival = await overtaking(unsent);
        if (rival) {
          holdVerdict(unsent, rival);
          continue;
        }
        const mark = await put(`incidents/${unsent.incident}/mark`, JSON.stringify(unsent.wish), {}, options);
        discard(unsent);
        this.#saved.add(nameOf(mark));
        for (const later of unsentMarks().filter((each) => each.incident === mark.incident))
          keep({ ...later, own: [...(later.own ?? []), mark.time] });
        this.failure = "";
        this.#onSaved(mark);
      } catch (error) {
        if (isPassing(error)) {
          this.failure = error.message;
          await sleep(RETRY_MS);
        } else if (error.mark) holdVerdict(unsent, error.mark);
        else keep({ ...unsent, held: error.message });
      }
    }
  }
}
