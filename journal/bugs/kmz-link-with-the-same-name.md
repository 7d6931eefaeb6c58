# A KMZ's link to an outside file of the same name was dropped

An independent test of the files (by a model) found it. A link to `../north/doc.kml` passed for one to the KMZ's own
`doc.kml`, so the northern ground was left out with no word.

Only names were compared. A link is now resolved from its document's folder, and refused unless that path is in the KMZ.
The test is in `tests/formats/test_files_as_saved.py`.
