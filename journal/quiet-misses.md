# Weeks of a quiet forest with over 5% misses

**Problem.** Of `forest` 3000 to 3019, four weeks of the first generator and three of the second had over 5% misses, though only 1.3% and 2.2% of all lines missed.

Much of that is counting noise. A week has about 20 incidents, and the lines of one volley miss together, so one unlucky spot can be 11% of a week's lines.
The phones' shared bias is not the cause: it is 1 to 5 m, and the misses were 17 to 60 m out.

One part was a fault. Arrays take over the errors of the sounds that teach them, and a fix added that error for its nearest array alone. In the first generator's missed lines,
the median of that term was nothing, while that of the mean over the hearers was twice its usual size. The nearest array had learned nothing, and its neighbours had.

We logged each line's terms, and scored other rules on the same lines. Cells are for the first and second generator, and leave ghosts out.

| Added to the variance | Misses | Weeks over 5% | Median final semi-major |
|---|---|---|---|
| Nothing | 1.2%, 2.2% | 3, 3 | 21.9, 15.5 m |
| 0.4 of the fit's own | 0.7%, 1.4% | 1, 3 | 24.6, 17.2 m |
| 0.8 of the fit's own | 0.6%, 1.1% | 0, 2 | 27.1, 18.8 m |
| 4 times the nearest array's learned error | 0.9%, 1.3% | 1, 2 | 25.7, 17.6 m |
| 2 times the hearers' mean | 0.6%, 1.6% | 1, 3 | 24.3, 16.7 m |
| **4 times the hearers' mean** | 0.3%, 1.2% | 0, 1 | 26.1, 17.9 m |

The map uses each array's twelve nearest in place of a fix's hearers, so the locator needs no change. On fresh seeds, 4000 to 4019, misses were 0.9% and 0.6%, with semi-majors of
22.4 and 17.7 m. One week of the first generator had 6.0%, and one of the second exactly 5.0%. With three test sounds a km², no week was over.

A profile of a replayed week showed no cheap gain in CPU. The largest single step is the fit of the receipts, at 11%, and no function takes over 3% by itself.

**Since then.** A line whose members seem to be of several shots is [widened](marking-what-may-be-wrong.md), and the week that had 6.0% has 2.2%.

Counting why each stride of a replay ended did show a gain in CPU. Three in four ended when heartbeats could first be missed, though the recording had them.
A stride now follows the coming heartbeats, which took one week's rounds of chores from 4,706 to 2,988. A second look at a lone stray also stops early.
Three weeks, run side by side, took 19.3, 21.0 and 24.5 s before, and 15.2, 21.1 and 21.8 s after. The two changes were not timed apart.
