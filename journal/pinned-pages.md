# Pages that agree with one another

Each page of history was a query of its own, keyed by the time of the last item. Anything that moved an item across that key between two pages skipped
or repeated it: a new sound, a retraction, a revised time, or an event that changed incidents.

| Option | Verdict |
|---|---|
| Order by something that never moves, such as the id | Breaks the documented order. The backfill gives old sounds new ids. |
| Hold a snapshot open | Works on one node only, and holds the write-ahead file for as long as a client likes. |
| Leave out the events that began after the first page | My first guess. It mends the case that was reported, but a seeded test of revisions and retractions would still skip and repeat. |
| **Select and order by the index as of the first page's cursor** | The same on every node, with no state. |

The index has only newest revisions, so the events that were revised since that cursor are found by reading the later lines, once for each reader.
Their rows are rebuilt and merged into the walk. Items are still given as they stand, and one that has since been retracted is left out.

**Cost.** A page reads the lines since the last one. After 2,000,000 of them, six hours of Fernmoor's peak, it is refused and the client starts again.
