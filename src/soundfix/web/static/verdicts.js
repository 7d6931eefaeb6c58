// What an incident's marks amount to. This is `store/ledger/marks.py` over again, so that the page is right between
// the service's answers and with no network. A test compares the two on random histories.

/** A mark that covers no sound is only a note. */
export const NOTE = { verdict: "seen", cursor: "0" };
export const isNote = (mark) => mark.cursor === NOTE.cursor;
/** Whether a mark gives a verdict or takes one back, which an ordinary Seen does not. */
export const decides = (mark) => !isNote(mark) && !mark.keeps_verdict;

/** Whether no sound has joined the incident since the mark was made. */
export const covers = (mark, { lastS, joined }) =>
  mark.cursor === undefined ? !(lastS > mark.time) : joined <= Number(mark.cursor);

/** The label decides only where a token is not known. */
const shareAuthor = (a, b) => (a.token && b.token ? a.token === b.token : a.by === b.by && (a.by !== "" || a.token === b.token));

/** Return the marks less the verdicts that were taken back, each with its author's earlier ones. */
export function inEffect(marks) {
  const isVerdict = (mark) => decides(mark) && mark.verdict !== "seen";
  return marks.reduce((kept, mark) => {
    if (mark.ends === undefined) return [...kept, mark];
    const named = kept.filter((each) => each.time === mark.ends && isVerdict(each));
    const isEnded = (each) => isVerdict(each) && each.time <= mark.ends && named.some((other) => shareAuthor(each, other));
    return [...kept.filter((each) => !isEnded(each)), { ...mark, keeps_verdict: true }];
  }, []);
}

export function newestVerdict(marks) {
  const newest = marks.findLast(decides);
  return newest?.verdict === "seen" ? undefined : newest;
}

/** Return the mark that gives the incident its `verdict`, if it has one. `marks` are oldest first.
 *
 * More sounds do not undo a ranger's having seen or confirmed it, but they may be true ones after False.
 */
export function rulingMark(marks, incident) {
  const words = inEffect(marks).filter((mark) => !isNote(mark));
  const covering = words
    .filter((mark) => mark.incident === incident.id)
    .filter((mark, _, own) => mark.cursor !== undefined || mark === own.findLast(decides))
    .filter((mark) => covers(mark, incident));
  const only = (verdict, mark) => (mark?.verdict === verdict ? mark : undefined);
  return newestVerdict(covering) ?? only("confirmed", newestVerdict(words)) ?? covering.at(-1) ?? only("seen", words.at(-1));
}

/** Return what each mark did, such as "confirmed", "note" or "false taken back". */
export function wordsOf(marks) {
  return marks.map((mark, index) => {
    const earlier = marks.slice(0, index).filter(({ time }) => mark.ends === undefined || time === mark.ends);
    const ended = decides(mark) && mark.verdict === "seen" && newestVerdict(earlier);
    return isNote(mark) ? "note" : ended ? `${ended.verdict} taken back` : mark.verdict;
  });
}
