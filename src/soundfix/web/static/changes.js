// The arrays' changes, as the operator's list has them.

import { duration, metres } from "./dom.js";

/** A power cut or a time server changes many arrays at once. Those make one row, or they would hide a move. */
export const TOGETHER = new Set(["rebooted", "clock_stepped"]);
const TOGETHER_S = 60;
const SAME_STEP_S = 0.1;

/** Whether an array's line gives a place. If it may have left that, the line has no ellipse. */
export const hasPlace = ({ x, lat }) => x !== undefined || lat !== undefined;

/** Return {arrays, change} rows for some calibration lines, newest first. */
export function groupChanges(lines) {
  const all = lines.flatMap((line) => (line.changes ?? []).map((change) => ({ arrays: [line.array], change })));
  const rows = [];
  const open = new Map();
  for (const row of all.sort((a, b) => b.change.time - a.change.time)) {
    const { what, time, step_s: stepS = 0 } = row.change;
    const group = open.get(what);
    const near = group && group.change.time - time < TOGETHER_S;
    if (near && Math.abs((group.change.step_s ?? 0) - stepS) < SAME_STEP_S) {
      group.arrays.push(row.arrays[0]);
    } else {
      rows.push(row);
      if (TOGETHER.has(what)) open.set(what, row);
    }
  }
  return rows;
}

export function describeChange({ what, step_s: stepS, moved_m: movedM, turned_deg: turnedDeg }) {
  if (what === "moved") return movedM === undefined ? "Moved." : `Moved by ${metres(movedM)}.`;
  if (what === "turned") return turnedDeg === undefined ? "Turned." : `Turned by ${Math.round(turnedDeg)}°.`;
  if (what === "shared_name") return "Found to be the name of two devices.";
  if (what === "rebooted") return "Rebooted.";
  const size = Math.abs(stepS) < 10 ? `${Math.abs(stepS)} s` : duration(Math.abs(stepS));
  return `Clock stepped ${stepS < 0 ? "back" : "forward"} by ${size}.`;
}
