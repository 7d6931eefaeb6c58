# Thunder that stood out from a drizzle passed for shots

- **Found by** an independent test (by a model) of three unreleased fixes, for light noise, barking dogs and shots in birdsong.
- **How it showed.** A new tied site heard 20 far flashes amid drips, and detectors called 70% of the thunder shots. The map learned
  from them. One world had 14 located ghosts, where it had had 1. In two, true shots then got ellipses of 139 and 196 m, and not 23 and 20 m.
  Each storm also gave up to five false `delayed` lines.
- **Cause.** Each of those fixes believed a sound whose labels stand out from the noise about it. Thunder's do too.
- **Fix.** The search for shots in noise leaves alone what has been judged aloft by all its hearers. An array that a drip has woken still counts as
  a far hearer. Labels vouch only for a sound with arrays on all sides, and not in a storm whose thunder is called shots. The
  exemption for any ample sound is gone.
- **Result.** Those worlds have 1 ghost, and ellipses of 22 and 20 m. Four storms leave at most one false `delayed` line each. These
  are the seeds that the fix was made on. Removing the exemption alone mended only one world, since the rule for dogs let the same claps in.
- **Cost.** A shot at the site's edge that a dog barks at may teach the map nothing.
- **Tests.** `tests/calibrate/test_thunder_in_drizzle.py`, one of whose worlds still keeps a clap, and the test of a drizzle in `tests/site/test_unplaced.py`.
