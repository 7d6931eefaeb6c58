# A backlog of several arrays was sent again for ever, also as uplinks

- **Found by:** An independent test of the connectors (by a model).
- **How it showed:** `send` stopped at 82,000 of 95,000. By uplinks, over 11,000 reports were still held after 120 s.
- **Cause:** As in [backlog-resends-never-end](backlog-resends-never-end.md). Retries of uplinks were charged again too,
  as were requests refused for a full queue.
- **Fix:** Only stored reports are charged. The refusal names the flooding arrays, so the hold lets go of the others'
  uplinks.
- **Test:** `test_repeats_use_up_no_allowance` in `tests/cluster/test_intake.py`.
