# A crowded region was told of as one that hears nothing

- **Found by** an independent test of busy sites (by a model), from the code.
- **How it showed.** After half an hour of a crowd, the notice read "Nothing shows that sounds are heard". It shared its key with quiet regions,
  so a crowd that began beside two quiet regions brought no notice, and neither did a crowded region that fell quiet.
- **Cause.** Problems were keyed by the region's state, and both reasons make it `unconfirmed`.
- **Fix.** A crowd is a problem of its own, with the key `crowded`.
- **Test.** `test_a_crowded_region_is_another_problem_than_a_quiet_one` in `tests/connectors/test_problems.py`.
