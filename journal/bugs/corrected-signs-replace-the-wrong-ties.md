# A file with wrong signs replaced too many ties, or its correction too few

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** Within half a degree of the equator, a corrected file was added beside the signless one. All 16 ties were set aside, and no event had a latitude. Elsewhere, a second survey that lacked its signs deleted the first survey's ties of arrays that had moved under 200 m.
- **Cause:** One rule said when a tie corrects another. It asked that the two be a degree apart, and did not look at their times.
- **Fix:** They need only be 400 m apart. If their times differ, their digits must be the same, unless the new one restores a sign. That exception came from an independent test of the fix (by a model), which corrected typed ties with a phone's own file. Both cases now end with the right ties, and every event has its latitude.
- **Tests:** `tests/model/test_tie.py`.
