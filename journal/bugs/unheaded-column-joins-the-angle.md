# A column with no heading was joined to the angle before it

An independent test of the files (by a model) found it, in the unreleased fix of [hemisphere columns](hemisphere-column-is-ignored.md).

**Cause.** A column with no heading after `lat` or `lon` was taken for its hemisphere, and its text was added to the
angle unchecked. A tree's number `7` turned 70.1 into 70.17.

**Fix.** Only a hemisphere's letter is ever added. Other text is passed over under no heading, and refused under
`lat_ref` or `lon_ref`. The tests are in `tests/formats/test_files_as_saved.py`.

**Left as it is.** The same test found that ties with a `Timestamp` column of local times are now refused, where 0.6.0
passed the column over. A tie's time says which hanging of the array it belongs to, so the refusal stays, and the
changelog has the step.
