// The warnings that a position carries wherever it is shown. A test holds this list to `model/cautions.py`.

export const CAUTIONS = [
  { fields: ["may_be"], value: "thunder", brief: "may be thunder", fact: ["Kind", "Sounds like thunder were heard around that time, so it may be thunder"] },
  {
    fields: ["may_be"],
    value: "engine",
    brief: "saw or engine",
    fact: ["Kind", "It has not stayed put for 20 s, so it may be a vehicle or an aircraft"],
  },
  { fields: ["may_be"], value: "noise", brief: "may be noise", fact: ["Kind", "Unrelated reports may have met by chance"] },
  { fields: ["may_be"], value: "several", brief: "may be several", fact: ["Kind", "It may be several sources, with its position between them"] },
  { fields: ["may_be"], value: "echo", brief: "may be an echo", fact: ["Kind", "It may be the echo of another shot"] },
  { fields: ["may_be"], value: "distant", brief: "may be far off", fact: ["Range", "It may have come from far outside its area"] },
  {
    fields: ["unconfirmed"],
    brief: "map not yet checked",
    fact: ["Place", "It rests on phone fixes of arrays, or on a map, that sounds have not checked yet"],
  },
  {
    fields: ["may_repeat", "possible_repeats"],
    brief: "may repeat a sound",
    fact: ["Count", "A sound may have been counted twice"],
  },
  { fields: ["z_unsure"], brief: "height unsure", fact: ["Height", "Its arrays are flat, so its height may be upside down"] },
];

export const cautionsOf = (sound) =>
  CAUTIONS.filter(({ fields, value }) => fields.some((field) => (value ? sound[field] === value : sound[field])));
