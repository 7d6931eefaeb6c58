# A recording that was never closed read as a quiet one

- **Found by** an independent test of the operator's tools (by a model).
- **How it showed.** A WAV whose header still said 0 gave no shots, and exit 0. One with a stale length gave a few, misdated. A FLAC from a pipe was dated millions of years ago.
- **Cause.** `detect` believed the header's length.
- **Fix.** What follows a WAV's last whole chunk is read as samples. A FLAC with no length is counted first. Any other uncompressed file that is much longer than its header says is refused.
- **Test.** `tests/detect/test_faulty_recorders.py`.
