# Shots from one stand set good arrays aside

An independent test of quiet sites (by a model) found it. Release 0.6.0 did not do this. After twelve shots from one
spot, with a small gun or a ridge in the way, one to three arrays were marked `suspect` and `moved`, in six worlds of
six. Every shot was still located.

**Cause.** `Silences.deaf` took misses from one spot to be independent, and judged by the range of the kind and not of
that sound. Three more verdicts counted one spot many times: `Misses`, the three misfits that begin a new placement, and
the vote on a heading.

**Fix.** An array is deaf only if it misses twelve distinct spots that do not all lie one way, and others heard each
of those sounds from farther off. `Misses` counts only new spots. A spot gives one misfit, unless its sounds used to fit,
and at most two votes. The six worlds now set no array aside.

**Left alone.** Two bursts from one spot can still restart a map from its ties, or count against rebooted arrays. A site
whose only shots come from one stand could not mend otherwise.

**Test.** `tests/calibrate/test_silences.py` has a shadow, an echo, strays and a small gun.
