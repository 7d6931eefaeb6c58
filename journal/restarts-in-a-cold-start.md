# A cold start that survives the calibrator's restarts

One power cut took a cold start in busy camps from 343 s to 570 s, and a kill every 10 s stopped one altogether. There were three causes.

1. Nothing is published until linking and three passes of the solver are done. A process that lives less long than that starts from nothing each time.
   Our first test did just that, by mistake, and never ended.
2. A frame that was resumed from an epoch counted as old, so it lost the eager passes that a young one gets while many of its arrays wait.
3. A new calibrator read ten minutes of reports again. A quiet site needs longer than that to hear enough.

## Options for the first

| Option | For | Against |
|---|---|---|
| Publish rough maps as epochs | Any node can go on from them. | Epochs are for ever and are located with, so each would need a mark that it is not to be used. It saves the map but not the evidence. Not built. |
| Put the state in the log | The same. | Tens of megabytes for each round at Fernmoor, on every disk. Not built. |
| **Pickle the whole state to the node's own disk, while the map grows** | Exact: killed after every round, a grove makes the same epochs, byte for byte. It needs no list of what matters. | It helps only a process on the same machine. Another node starts from the epoch, with causes 2 and 3 mended. |

The file can be recomputed, so it is not synced. It has a checksum, and a key made of the source, the settings and the site's history. It counts only if the
archive's newest epoch is the one that it made last, or the one before; in that case its epoch is handed over first. An exception deletes it, since the state may be the cause.

At first a round was saved after 1 s of work. No round of a grove is that long, and each new process counted from nothing, so nothing was ever saved. It is now 0.1 s.
Saving stops two minutes after the map last grew by 1%, because a grown map's epoch holds nearly all that matters.

## What keeping a frame's age gains by itself

Seconds to 90% calibrated, in virtual time, with restarts from the epoch alone that cost 5 s each. These are tuning seeds.

| World | No restart | One, early | One, later | Every minute or two |
|---|---|---|---|---|
| `camps` 1, before; after | 337 | 347; 315 | 350; 337 | 347; 337 |
| `camps` 3 | 214 | 258; 221 | 260; 218 | 313; 218 |
| `camps` 5 | 404 | 444; 387 | 443; 379 | 436; 394 |
| `quiet` 2 | 622 | 805; 615 | | 609; 540 |

We had guessed that the old placements, held as priors, were the brake. Dropping them as well changed nothing beyond chance (within 15 s on each of these).
The longer memory for a quiet site was not measured by itself.
