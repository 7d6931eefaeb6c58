# Cleared ties left wrong positions in the tools

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** EarthRanger and TAK kept "Gunshot, within 7 m" 800 m from the shot.
- **Cause.** An incident with no latitude was dropped, whether or not the tool had been given one.
- **Fix.** It is dropped only if the tool cannot have it. Otherwise the marker is deleted, and the event loses its location.
- **Test.** `tests/connectors/test_tools_end_right.py`: `test_cleared_ties_take_positions_back_and_new_ones_return_them`.
