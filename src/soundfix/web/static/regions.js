// Why a region is degraded or unconfirmed, in words.

import { plural } from "./dom.js";

const MAX_NAMES = 3;
const REASONS = {
  unreachable: ["Most arrays cannot be reached in", "Sounds there may come late."],
  unusable: ["Most arrays have lost their clocks or their places in", "Sounds there may come late."],
  quiet: ["Most arrays have been silent for unusually long in", "They may have stopped, or the forest is quiet."],
  rebooted: ["Most arrays were switched off in", "No sound has shown yet that they still stand there."],
  ties: [
    "Two groups of ties disagree, new ties disagree with older ones, or most arrays were rehung, in",
    "Ellipses are wide until the operator removes any wrong ties, or sends new ones with “The arrays were moved” ticked.",
  ],
  crowded: ["Sounds follow each other very fast in", "Faint sounds among them may be missed."],
  unserved: ["No server is locating sounds in", "Sounds there will be located once one is back."],
  deafened: ["Rain or other noise deafens the arrays in", "Faint sounds there are missed."],
  overloaded: ["There are more sounds than can be located at once in", "Some come late."],
  detached: ["Part of the map has come loose from the rest in", "Sounds there may come late."],
  doubled: ["A crack in the map made sounds come out double in", "Sounds there may come late."],
  unlocated: ["Shots were heard that could not be located in", "Positions there may be wrong."],
  unexplained: ["The map does not fit what the arrays hear in", "Sounds there may come late."],
};

// Releases up to 0.3.0 gave no reason, and had only this one.
const reasonOf = (region) => region.reason ?? "unreachable";

/** A few words for a region's box on the map. */
export function labelOf(region) {
  const reason = reasonOf(region);
  return reason === "unreachable" ? `${Math.round(100 * region.reachable)}% reachable` : reason;
}

/** A sentence or two for each reason that these regions have. */
export function warningsOf(regions) {
  return [...Map.groupBy(regions, reasonOf)].map(([reason, own]) => {
    const names =
      own.length > MAX_NAMES ? plural(own.length, "region") : own.map(({ region }) => region).join(", ");
    const [cause, effect] = REASONS[reason] ?? [
      `Locating is degraded (${reason}) in`,
      "Sounds there may be missed.",
    ];
    return `${cause} ${names}. ${effect}`;
  });
}
