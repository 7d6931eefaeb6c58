# A motorbike that detectors call a saw brings a false alert (now said to be doubtful)

- **Found by** `bench.quiet_conditions`: 10 false alerts in eight worlds of `motorbikes`, and none of `helicopter`.
- **Cause.** An alert goes with a source's first line, after about 4 s. Each array has reported once or twice by then, which shows no motion. Three of the ten were `delayed` lines, and the rest were located.
- **Tried, and not kept.** A run that is called a saw was published as `other` while it surely went faster than 2 m/s, or while under 62% of its labels agreed and it had not stayed put for 10 s.
  On exact reports, a motorbike with 53% of such labels then had no line of a saw. But the eight worlds still had 9 false alerts. Their motorbikes are called saws 11 to 64% of the time,
  and saws 77 to 95%, but a first line has under ten reports, and a run favours those with its own label.
- **What would do.** Every saw's alert would have to wait some 20 s for its directions to hold still. That was not built.
- **Test.** An expected failure in `tests/site/test_lost_sounds.py`.

**Since.** Such lines say `may_be: engine`, and the test asks for that. See [what else a line may be](../what-else-a-line-may-be.md).
