# Other data after a closed WAV was heard as a sound

- **Found by** an independent test of the fix for unfinished recordings (by a model).
- **How it showed.** A quiet file with 32 KiB of other bytes after it gave a report.
- **Cause.** Any long tail was taken for samples. The header cannot tell, since some recorders rewrite it every few seconds.
- **Fix.** Audio runs on across the stated end, whereas other data makes the level leap at that very frame. If it rises over
  eightfold within 32 frames, `detect` stops at the stated end and says so.
- **Test.** `test_other_data_after_a_closed_file_is_not_heard` in `tests/detect/test_faulty_recorders.py`.
