# A section across longitude 180 got no alerts

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** A polygon from 179.98 to -179.98 held none of its shots, and a plan put arrays in its lake.
- **Cause.** Degrees were taken as a plane, so the ring went round the rest of the Earth.
- **Fix.** A side takes the shorter way, and such a polygon is cut at 180. At first that also turned a box round the whole world into a strip, so it now holds only for polygons of under 10° of latitude.
- **Test.** `tests/formats/test_files_as_saved.py`.
