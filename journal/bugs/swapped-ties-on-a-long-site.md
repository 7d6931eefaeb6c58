# Swapped ties were judged as if no site were longer than two degrees

- **Found by** Reading the code for limits that the reserve passes.
- **Cause.** A tie counted as in the site only within a degree of the middle. A swapped tie at a far end was not named as such. Where latitude
  and longitude are nearly equal, a sound tie could be refused as swapped.
- **Fix.** The site reaches as far as its ties go on with no gap of a degree (`model.tie.by_reading`).
- **Test.** `tests/formats/test_tie_file.py`.
