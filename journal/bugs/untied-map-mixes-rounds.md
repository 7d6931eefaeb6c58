# An untied map that automatic fire has made mixes its rounds (open)

- **Found by:** The gate, which refused `hard/burst-untied` with seed 153577 against release 0.8.0: ghosts rose from 9 to 17, and misses from 13 to 28.
- **How it shows:** A new site with no ties hears little but bursts of automatic fire, and maps 10 to 17 of its 60 arrays from them. About one located event in twelve then has no round that gave it most of its reports.
  Nearly all are within 90 m of their gun, and have a time within its burst.
- **It is no regression.** The counts change at two commits: to 8 and 9 with the rule for a sound's kind (d7239220), and to 17 and 28 with the shots beyond the rim (ba1b10d0). The first map then has other arrays, and so does all that follows.
  With half a millisecond of noise added to that world's times, six runs of 0.8.0 had 1 to 10 ghosts (30 of 347 events), and six of the later code had 3 to 9 (36 of 393).
  On the next 16 seeds, ghosts went from 26 to 21, and misses from 38 to 36. Those seeds had 10 and 11 silent shots of 2,630, and located 371 and 327.
- **Cause, by reading:** Rounds that are 0.1 s apart give arrays the same pattern of times whichever round is paired with which. The rules that keep rounds apart (`locate/associate/volleys.py`) hold only on a map from ties.
- **Why it is open:** No mend was tried. The clocks of a map from sounds would have to be linked by a burst's first round alone.
- **Test:** `tests/site/test_untied_bursts.py`, which is expected to fail.
