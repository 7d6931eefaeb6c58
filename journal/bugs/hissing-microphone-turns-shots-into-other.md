# One hissing microphone of two made every shot `other`

- **Found by** an independent test of faults that users of such hardware have reported (by a model).
- **How it showed.** Eight shots were found and timed, none was called a gunshot, and no channel was named.
- **Cause.** The classifier took the channel of middle variance, which of two is the louder. Failed channels were sought only by the beamformer, which needs three.
- **Fix.** `detect/channels.py` measures how far a bang stands above each channel's own background. The classifier chooses among those that heard it, and a recorder with no directions names a channel that misses three clear bangs.
  Choosing the channel by that prominence alone was tried first. It changed the labels of healthy arrays, and called one more made-up rumble in ten a shot.
- **Test.** `test_one_failed_microphone_of_two_is_named_and_costs_no_shot` in `tests/detect/test_kinds_and_clips.py`.
