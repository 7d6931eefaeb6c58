# A KMZ's linked layers were dropped, and valid XML was refused

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** GDAL's KMZ had "no polygon". One with a linked layer was planned for half its ground. An undeclared prefix, a blank first line, or a GPX in Latin-1 was refused.
- **Cause.** Only a KMZ's first KML was read, with strict namespaces, and all text had to be Unicode.
- **Fix.** Every KML in the archive is read, without namespaces and in its declared encoding. A link to anything else is refused, and so are points that are joined by commas.
- **Test.** `tests/formats/test_files_as_saved.py`.
