"""History as blocks, gathered in segments.

A *series* is the reports, the lines, the epochs or the districts' versions. Each is numbered. A *block*
holds a run of one series, compressed. A *segment* is all the blocks of a longer run. The data alone decides
where a segment ends, so every node makes the same segments, under the same names.

New blocks are *open*: they lie in the archive's SQLite file. Once a segment is complete it is *sealed*: its
blocks move to a file that never changes, and only a row of the *catalogue* stays in SQLite.
"""
