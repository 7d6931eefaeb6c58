# Ordinary files of tiles left the map blank, or stopped the node

- **Found by** an independent test of files (by a model).
- **How it showed.** A file with every second zoom was blank, one labelled `png8` was refused, and a layer named
  `park_roads` had no lines. Tiles that failed with no network stayed blank.
- **Cause.** A missing tile was taken for empty ground, the label was trusted, a layer had one style, and a tile was
  tried once.
- **Fix.** A missing tile is drawn from a coarser one, and the log warns of a file with only fine zooms. A tile's first
  bytes give the format. Lines take the first matching style that has a stroke. A failed tile is tried again.
- **Test.** `tests/web/test_tiles.py`.
