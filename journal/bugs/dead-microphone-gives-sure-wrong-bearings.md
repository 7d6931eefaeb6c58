# With a dead microphone, wrong directions had a high reliability

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** A quarter of the azimuths were over 20° out, and up to 150°, at a reliability of 0.75.
- **Cause.** The other three microphones lie in a plane, so a direction and its mirror image fit them equally. Flatness was judged only once, from the geometry.
- **Fix.** Each bearing says which channels bore it out. If those span fewer dimensions than the array does, the report has no direction. A channel that misses three clear sounds in a row is named.
- **Test.** `tests/detect/test_faulty_recorders.py`.
