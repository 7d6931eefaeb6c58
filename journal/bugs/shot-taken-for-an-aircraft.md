# A cancelled withdrawal did not bring back a shot at the edge

- **Found by** the project's test of troubles in any order (seeds 135, 158 and 174). An independent test of the operator's tools (by a model) had seen
  1 of 638 sounds lost after a withdrawal was cancelled, which was not run again.
- **How it showed.** One or two of about 500 shots stayed retracted. Each had five to eight exact reports and sharp clocks, at the edge of the site.
- **Cause.** Nothing to do with withdrawals: any sweep could miss these. In the two that were traced, the shot was fired just as the sound of another,
  a kilometre away, passed its spot. It could then be an echo, which cut its odds from 65 to about 10. `locate/sources/sky.py` set those odds against an
  unknown aircraft's, which are odds against *chance*, and so the aircraft won.
- **Fix.** The aircraft is set against the track's own odds against chance. Echoes are still weighed by the threshold for publishing.
- **Test.** `test_a_shot_that_is_fired_as_another_s_sound_passes_is_not_taken_for_an_aircraft` in `tests/locate/test_crags.py`.
