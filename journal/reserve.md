# Making and scoring the reserve in parts

## The problem

The park's bench makes the whole world in every player and scores it in one process. Twenty minutes of the reserve are
11.7 million sounds, about 230 million reports and 25 million lines. One stream of random numbers serves all of a world's
hearing, so no player could skip another's arrays.

## Making it

| Option | Verdict |
|---|---|
| Seed each ray by its sound and array | Any subset of arrays could be made alone. It rewrites every draw in `hearing.py` and `radio.py`, or keeps two copies of them, since the old worlds must not change. Not built. |
| Separate small worlds side by side | No sound would cross a seam, and borders are what the reserve tests. Not built. |
| Fixed districts, each with its own streams, which hear their neighbours' sounds | Chosen. A district is an ordinary `Stage`, so the physics is the same code. |

Districts follow from the seed alone, never from the number of shards. Every process still draws the layout (arrays, hills,
reflectors), which takes 2 s and 310 MB. One law differs from the park's: false detections are a share of the district's
traffic, and not of the site's. Four old worlds (`park --uneven`, `mixed`, `churn`, `camps`) had the same checksums before and after.

## Scoring it

A tile is a district. It gets every line of every event that cites an array within earshot of its ground, and runs the
ordinary scorer with masks for what it counts. `share` and `percentile` remember their samples, so no rule is written twice.

The test compares every figure with the whole scorer's, on a spoiled result over five tiles. It found two wrong guesses:
- The arrays within earshot are not enough. A line of the tile's sound may also cite a distant array, whose report is then
  its newest, and `wait.own_p99_s` read 2.24 s for 2.17. A tile now loads every array that such a line cites.
- The oracle's medians must go by the tile of the sound. By the tile of the line they left out sounds on borders, and the area was 1.3% low.

On a live run of 150 arrays, 71 of the whole scorer's 75 figures were the same. Tiles give no ratios to the oracle, and give the longest
gap by half minute only.

The first version kept the feed raw, which with the truth came to about 40 GB for the full run. Reels are now packed during
the run, in one block a district, to a fifth of their size, and the truth's rows are narrower.

## Cost at 260,000 arrays

Seed 1, uneven, 1,200 s, on a shared AMD EPYC. The parts were measured and the totals multiplied; the whole was not run.
The tile was scored on a made-up feed of two revisions a sound.

| Job | Measured | Peak memory | For the site |
|---|---|---|---|
| Making one player's lines, of 20 | 4.5 CPU-s to start, then 3.0 for 60 s (770,000 lines) | 530 MB | 1 core, besides the sending |
| True calibration | 9 CPU-s | 1.0 GB | once |
| One district's truth | 11 CPU-s | 890 MB | 1,450 CPU-s, during the run |
| Witness | 0.8 µs a line, with a mock sender that wrote 100 lines at a time | | |
| Packing and indexing | 18 µs a line | 440 MB | 0.4 core, during the run |
| One tile | 34-42 CPU-s (420,000 lines seen, 208,000 counted) | 2.5 GB | 5,000 CPU-s |
| 15 epochs of maps, and the regions | 83 CPU-s | 2.2 GB | once, beside the tiles |

Nearly half of a tile's time is `load_feed`. Half of the lines that it parses are its neighbours'; larger districts would lessen that, and need more memory.

## Players

A concentrator's large batches hide the cost of a request, which is most of a small report's cost. So a player can also send as the
gateways do, each with one request open, or one uplink to a request or MQTT message. All four ways share one clock and one queue in
`player.py`; `senders.py` holds what differs. The earlier script for MQTT was a second player, and is deleted.

| Run on one node, on a shared machine | Reports | Lost | Result |
|---|---|---|---|
| 4,000 arrays with a true map, as gateways | 100,382 | 0 | 0.36% misses, 99.93% recall |
| 1,000 arrays with a true map, one uplink to a request | 25,800 | 0 | 0.54% misses |
| 260,000 names, no map, by the site's first token | | | All accepted in 8 s; 0.5 GB for the node, 0.6 for the core, 0.8 for the calibrator |
| 260,000 arrays with a true map, one district of 130 played | 53,262 | 0 | Ready in 30 s; 0.47% misses; the core took up to 13 GB |

The reserve has 3,251 gateways, and its districts have 0.7 to 1.7 times the mean traffic. No run has yet played all of them. The
core's 13 GB is the first limit that such a run will meet, and its cause has not been looked for.
