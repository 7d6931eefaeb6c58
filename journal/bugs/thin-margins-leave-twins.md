# Parts left the sounds on a thin margin doubled

- **Found by:** An independent check of a record against the promises (by a model), on a site of several parts with no fault.
- **How it showed:** After a cold start of 600 arrays, 3 to 73 of about 5,000 sounds had two events 40 s after the last report. The same districts in one part left 1 or 2.
- **Cause:** A part's margin is its districts', which is thin until the map shows who is near. Each side then locates a border's sounds from its own arrays, and neither reads enough of the other's to merge them. Nothing looked again when the margin widened.
- **Fix:** When a part begins to read arrays, it owes a second look to those of its own that have three of them within 1.5 half ranges (`widened_seams` in `site/backfill/seams.py`). A full margin is wider than that, so a border that merely moves owes nothing.
- **Not chosen:** To compare the events as copies would cost less, but judges by silence, which has merged distinct sounds. A second look joins the reports themselves.
- **Test:** `test_the_twins_of_a_thin_margin_are_merged_once_it_widens`.

| Case | Twins before | Twins after |
|---|---|---|
| Two parts, 300 arrays, margins of 0, 0.1, 0.3 and 0.6 half ranges for 40 s | 96, 68, 12, 6 | 0, 0, 0, 2 (as in one part) |
| The check's cold start on a real node, seeds 505 and 506 | 50 and 44, in one run each | 5, 25, 6 and 12, 10, 0, in three runs each |

The scripted worlds lost no sound that one part found. Their CPU time rose from 12.7 to 18.7 s in all, which is the one sweep along the border.
The real runs differ much from one to the next, since the cut does.

**Since.** A core that started under the wider plan, or gained the ground by it, did not know that the margin had been thin. A checkpoint now says which arrays its writer did not read. A margin counts as thin under 1.1 half ranges.
The twins that the real runs still left were not traced. Some were in frames that had only just joined, and many had been published in the run's last 30 s, so a merge may have been yet to come.
