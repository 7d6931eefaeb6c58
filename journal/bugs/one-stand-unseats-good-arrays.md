# Shots from one stand set good arrays aside (open)

An independent test of quiet sites (by a model) found it. Release 0.6.0 did not do this. After twelve shots from one
spot, with a small gun or a ridge in the way, one to three arrays were marked `suspect` and `moved`, in six worlds of
six. Every shot was still located.

**Cause.** `Silences.deaf` takes misses from one spot to be independent, and judges by the range of the kind and not of
that sound. The expected failure is in `tests/calibrate/test_silences.py`.
