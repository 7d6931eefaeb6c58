# A segment that was put back was not noticed

- **Found by** an independent fault test (by a model). One replica rejoined with an empty disk while the oldest segments of the other two were moved away for 12 s.
- **How it showed.** It was ready only two minutes after the files were back, and still answered 503 for the oldest lines when the run ended. No answer was seen to be wrong.
- **Cause.** A node that had found a segment missing asked only the others for it, and did not send it to them. It looked at its own file again only after a restart.
- **Fix.** The fetcher checks its own file at each try.
- **Test.** `test_a_segment_that_no_other_node_has_counts_again_once_its_file_is_put_back` in `tests/cluster/test_fetching.py`.
