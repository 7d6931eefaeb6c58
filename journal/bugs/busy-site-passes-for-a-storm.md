# A busy tied site passed for a storm

`tests/districts/test_borders.py` found it, in the unreleased fix for later claps of thunder. The first lines' median
semi-major was 42 m, where 30 m is allowed.

**Cause.** The calibrator learned nothing from sounds of mixed labels within 30 s of one from aloft. A busy site always
has mixed labels, and often has a sound that seems to be aloft.

**Fix.** A later clap must also have hearers that something has just woken from silence.
