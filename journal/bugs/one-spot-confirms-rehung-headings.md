# Shots from one spot confirmed the headings of a site that had been rehung

- **Found by** an independent test of the answers (by a model).
- **How it showed.** All 30 arrays were hung back turned by 15° (one sigma), and then 170 shots came from one spot. 162 ellipses missed: 20 m out, with semi-majors of 13 m.
- **Cause.** The spot was located by stand-in clocks and doubted headings. Each array's clock and heading were then measured against that place, and so
  repeated its error with sharp sigmas. Any place for one spot fits some clocks and headings.
- **Fix.** Where most arrays round a sound lack clocks, a doubted array gets one only from three spots 120 m apart (`repair/resector.py`). One spot will do if
  five or more arrays all point at it within 5° by their old headings. None of the 170 misses now. Of seeds 1 to 11, ten have at most one miss. In seed 7 the stand-ins'
  own ellipse is just too small (36 m, for 37 m), and since every shot shares that one draw of headings, 167 miss.
- **Closed** by doubling the variance of such fixes, since a 95% region of a shared error fails at one site in twenty. In 14 new worlds of six shots from one spot, none of 226 lines misses,
  at semi-majors of 73 to 113 m. All the shots were located.
- **Cost.** Until other spots sound, a rehung site's shots keep the stand-ins' ellipses, of 40 to 170 m. At a corner (seeds 5 and 9) they are 700 to 900 m, and 44 of 145 and
  8 of 152 stay owed. Before, seed 5 had 89 shots that were over 50 m out and missed.
- **Tried.** Without the exception for arrays that all point at the spot, a mere power cut paid that too: 62 m for 12 m, and 66 of 145 left owed at the corner. With it, 12 m and none.
- **Wrong guess.** Asking about the array's own neighbours let rim arrays through. Theirs had not reported since the reboot, and so still seemed to have clocks.
- **Tests.** The two of one spot in `tests/calibrate/test_reboots.py`.
