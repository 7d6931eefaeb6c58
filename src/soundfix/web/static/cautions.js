// The warnings that a position carries wherever it is shown. A test holds this list to `model/cautions.py`.

export const CAUTIONS = [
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

export const cautionsOf = (sound) => CAUTIONS.filter(({ fields }) => fields.some((field) => sound[field]));
