# Two tests failed once on a full machine

- **Found by:** A full run of the tests, at a load of about 60 on 32 cores. Both archives were kept and read.
- **`test_surges[flood]`:** A shot's third report was due 1.65 s after its sound, and its line came 0.77 s later. So it was
  late, and was rightly marked `delayed`. The test leaves such a shot 0.35 s, which other programs had taken.
  It and `test_resting_site.py` now run after the other tests. Their limits, workloads and seeds are unchanged.
- **`test_a_forged_shot_is_retracted_in_the_feed_and_in_the_rangers_tools`:** The test took `since` from its own clock. The
  forged reports were stamped 0.5 ms before that by the service's, so none was withdrawn. It now takes the moment halfway
  between the two shots' stamps, and asserts the same.
