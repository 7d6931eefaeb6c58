# Parts of a site that stayed out of use

Each of these cost recall for good, and none gave a wrong position. Worlds are the second generator's, with ties. Seeds from 8001 to 9006 were tuned on.

## An island that was withheld

`mixed` 8002 has three islands that share no sounds. One of 43 arrays was withheld as an overlap from 222 s to the end, and recall was 76.6%.

The sounds that it seemed to share were copies. A survey pass forgot the sounds from the time of its own first one. When it timed that sound a millisecond later than the last pass had,
the old one stayed. One frame held its first sound seven times and the other four, half a second apart, which counted as 28 doubles. Copies also weigh too much in a resection or a solve.

A pass now forgets from 0.5 s earlier. Two bursts of fire would have had the same effect, so doubles must also come at four separate moments. Counting only one double a moment was rejected
without a trial: in a busy camp chance fills every moment. Recall is now 99.3%.

## A pocket of four

In `steps` 9006 four arrays were never placed, which lost 101 of 4,237 sounds. The clocks' steps had no part in it.

**Wrong guess:** that the search for them was failing. A fit that began at the true place was refused as well. The pocket hears the map's sounds all from one side and at the limit of its range,
which left sigmas of 29 to 263 m. The linker placed the four among themselves to about 2 m, but a further frame needed six arrays.

| Option | Result |
|---|---|
| Link the pocket together with its placed neighbours | The linker still gave it as a frame of its own. |
| **Let four be a frame, once each has sent 60 reports** | The aligner joined it at once, since all four then bear on one rigid fit. Recall went from 97.4 to 99.7%. |
| Let three be | No gain on `islands` 8003 and 11104. |

We cut a corner's four arrays off from a grove of 100, by a gap of 1,000 or 1,150 m, on seeds 1 to 15, and ran each for 600 s.

| | Placed, of 30 | Of those, in a frame of their own | Worst error, in sigmas |
|---|---|---|---|
| Resection alone | 22 | 0 | 2.8 |
| With pockets | 28 | 6 | 2.8 |

Where both placed the pocket, it came about a minute sooner. In one world it was still a separate frame at the end, where resection alone had joined it at 487 s.

## What is still short

Very noisy `islands` (8001, 8003, 9001, 11104) keep a recall of 98.0 to 98.7%. One to four arrays there are not published: even from its true place, a resection of those that we tried has a sigma of 57 to 179 m,
and those that are placed stay at 13 to 14 m against the gate's 7.5. Another 0.3 to 1.2% of sounds are lost though all their hearers are placed.
