# Shots 3 to 6 s apart passed for a noise that goes on

An independent test of quiet sites (by a model) found it, in the unreleased fix of [chance bangs](chance-bangs-on-vague-clocks.md).
On new ground, 33 of 54 shots of such volleys had no position within 10 s.

**Cause.** A report within 6 s counted against a track, but only one within 3 s could show that it was of a volley.

**Fix.** One loop now asks both of the same reports. The test is the bolt action in `tests/locate/test_coincidences.py`.
