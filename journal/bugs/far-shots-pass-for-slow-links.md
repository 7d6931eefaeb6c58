# Shots from next door passed for slow links

- **Found by:** An independent test of quiet forests (by a model).
- **How it showed:** After a run of loud shots from 0.7 to 2 km beyond the rim, 3 of 8 settled sites split their arrays into false links, up to 2.2 s apart.
  Ellipses missed by up to 2,250 m, and right lines were rewritten. One site lost half of its places.
- **Cause:** Every trial of a group's fault sought a burst's source among its hearers, so a far front looked like steady lateness or like moved arrays.
  Arrays that had never rebooted were also set aside as if a crew had moved them.
- **Fix:** A burst that a far source explains best is given to no trial. The search for that source is the feed's, which is now in `locate/any_source.py`.
  Only arrays that have rebooted are set aside for unexplained bursts. See [innocent readings](../innocent-readings.md).
- **Test:** `tests/calibrate/estimator/test_innocent_readings.py::test_shots_from_far_beyond_the_rim_show_no_links_and_move_no_array`.
