# What one disk cannot promise

Damage to a single node's disk loses the blocks that it hits. No design can prevent that for all damage: two disks that
held different reports and were then zeroed are the same, so no program can tell what either held. A second copy on the
same disk only makes the loss rarer.

| Option | What it would cover | Why it was not built |
|---|---|---|
| Every segment twice | A bad sector, or one lost file | It doubles the archive, and a failing card or disk takes both copies. |
| Parity in each segment | A bad sector | It needs a new kind of file, and leaves the open blocks and SQLite's own pages uncovered. |
| Three nodes, or backups | A whole disk | They exist. |

What cannot be done without, such as the state and the settings, is already kept twice. For the rest, the loss is never
silent, and never becomes a wrong answer:

- Every block has a checksum, and the whole archive is checked daily. The node then shows a fault, or stops and names
  the command that saves the rest.
- `backup --incomplete` counts what it could not read.
- The state keeps the counts of lost reports and lines, so every restore of that backup, or of a later one, repeats them.
  The operator who restores may not be the one who saw the first message.
- A cursor among lost lines gets 410.
