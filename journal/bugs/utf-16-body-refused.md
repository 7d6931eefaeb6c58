# A body of reports in UTF-16 was refused, though `replay` took the same file

- **Found by:** An independent test of ordinary slips (by a model).
- **How it showed:** Every line was rejected as bad JSON.
- **Cause:** The body was split and parsed as UTF-8.
- **Fix:** It is converted first. Zero bytes at the start of UTF-8 still spoil only their own line.
- **Test:** `test_a_body_in_any_of_jsons_encodings_gives_the_clean_result` in `tests/web/test_report_encodings.py`.
