// Building the page and wording its numbers. Text from outside only ever becomes text nodes.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children.filter(Boolean));
  return node;
}

/** A list row with a coloured dot. With `onClick` it is a button. */
export function item({ tone, title, tags = [], aside = "", text = "", onClick }) {
  const heading = element("b", "", title, ...tags.filter(Boolean).map((tag) => element("span", "tag", tag)));
  const parts = [heading, element("small", "", aside), element("small", "", text)];
  const row = element(onClick ? "button" : "div", `item ${tone}`, ...parts);
  row.onclick = onClick ?? null;
  return element("li", "", row);
}

/** Replace a list's rows, unless they read the same: that would lose a click under way. A button keeps the focus. */
export function fill(list, rows) {
  const same =
    rows.length === list.children.length && rows.every((row, i) => row.isEqualNode(list.children[i]));
  if (same || list.matches(":active")) return;
  const focused = list.querySelector("li button:focus");
  list.replaceChildren(...rows);
  const isSame = (button) => identityOf(button) === identityOf(focused);
  if (focused) [...list.querySelectorAll("button")].find(isSame)?.focus({ preventScroll: true });
}

function identityOf(button) {
  const row = button.closest("li");
  return `${row.dataset.id ?? row.querySelector("b")?.textContent} ${button.value}`;
}

/** Fill a description list with those of an object's entries that have a value. */
export function fillFacts(list, facts) {
  const given = Object.entries(facts).filter(([, value]) => value);
  fill(
    list,
    given.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]),
  );
}

/** Show the text, or hide the node if there is none. */
export function say(node, text) {
  node.hidden = !text;
  if (text && node.textContent !== text) node.textContent = text;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 5400) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

const CLOCK = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
export const moment = (timeS) => CLOCK.format(timeS * 1000);
export const metres = (value) => `${value < 10 ? value.toFixed(1) : Math.ceil(value)} m`;
export const plural = (count, word) => `${count.toLocaleString()} ${word}${count === 1 ? "" : "s"}`;
export const capital = (word) => word.charAt(0).toUpperCase() + word.slice(1);

// The words of `model/kinds.py`. Lines of releases up to 0.3.0 have a detector's label as it was sent.
const ALERT_WORDS = { gunshot: /^(gunshots?|gunfire|machinegun|fusillade)$/, chainsaw: /^chainsaws?$/ };
export const ALERT_KINDS = Object.keys(ALERT_WORDS);
const tones = new Map();

/** Whether a kind is a "gunshot", a "chainsaw" or some "other". */
export function toneOf(kind) {
  if (!tones.has(kind)) {
    const words = kind.normalize("NFKC").toLowerCase().split(/[,;/(]|_and_/);
    const own = words
      .map((word) => word.replace(/[^\p{L}\p{N}]/gu, ""))
      .map((word) =>
        word === "other" ? word : Object.keys(ALERT_WORDS).find((tone) => ALERT_WORDS[tone].test(word)),
      );
    tones.set(kind, own.find(Boolean) ?? "other");
  }
  return tones.get(kind);
}

export function coordinates(place) {
  if (place.lat !== undefined) return `${place.lat.toFixed(5)}, ${place.lon.toFixed(5)}`;
  return `x ${Math.round(place.x)} m, y ${Math.round(place.y)} m in ${place.frame}`;
}
