# Evidence that can be checked without the site

**The problem.** A trust that goes to court must show how a position was found, perhaps years later. Replaying an export calibrates afresh, and reproduced
none of 94 positions.

**The file.** It is HTML with the facts embedded as JSON. The signature covers the file's bytes and not only the JSON, since a reader sees the HTML.
Nothing may follow the signature's line, because a browser would show it.

**The second solver.** `site/feed/refit.py` could have solved the file's reports with the locator's own kernels. That was not built. It needs a minute of compiling on
the checker's machine, and it would tie every old file to the tables of a later release. It would also show only that the program agrees with itself.
A plain fit with SciPy reads a few named numbers instead. Its cost is that it does not agree exactly:

| Site | Incidents inside their ellipse | Bangs: median, 95th percentile, worst |
|---|---|---|
| Grove with saws, three nodes, after ties that moved the map by 44 m | 298 of 298 | 0.12 m, 0.52 m, 2.7 m |
| Fernmoor with saws, rifles and aircraft, one node | 506 of 506 | 0.16 m, 0.74 m, 97 m |
| 64 arrays on a map from ties, with clocks from receipts | 18 of 18 | 0.15 m, 0.66 m, 0.78 m |
| The sites stored by releases 0.1.0, 0.3.0 and 0.5.0 | 141 of 141 | 0.18 to 0.25 m, 0.5 to 1.3 m, 66 m |

The counts of incidents include a few lasting ones that were drawn twice. The worst cases were still inside their ellipses, and their cause was not sought.
A position that later ties have moved is solved by the newer epoch, and agrees less closely, to a median of 0.7 to 1.1 m. History moves such a position
with its arrays and does not solve it again.

**The key** is a setting of the ledger, so every node and every backup has it with no further code. A key that was made at the first request would be missing from
earlier backups, so a node makes it when it first becomes ready. The public key is only 64 digits, so it serves as its own fingerprint.
