# A map from ties kept what removed ties had told it

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** In three ways. After `ties --clear`, shots kept the removed survey's coordinates, 5 km out. After a wrong `--moved` file was undone, every later shot was 700 m out.
  And when a dated survey was added and the wrong first one then removed, earlier shots stayed 700 m out.
- **Cause:** `Survey.lay_out` only ever added placements for ties that it had not seen. Nothing took one back, and no sound shows a shift that all arrays share.
- **Fix:** When a stay now runs through a time at which the last ties had its array move, its tie is taken afresh, and the placements at the removed ties give way (`estimator/withdrawn.py`).
  The sounds of that span are examined again. With no ties left, the map goes on in a new frame that has no origin, so history is restated.
- **Left:** A map that release 0.8.0 has already left at a removed file's places is not mended by the upgrade, since its epochs no longer name that file. Clear the ties, and then restore them.
- **Test:** `tests/calibrate/estimator/test_changed_ties.py`.
