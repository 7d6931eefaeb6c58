# Paging dropped the one incident that was active

- **Found by** an independent test of the API (by a model).
- **How it showed.** Newest first, an incident that gained a sound between two pages was on neither.
- **Cause.** Each page ordered by the index as it then stood. Retractions and revised times could also skip or repeat items.
- **Fix.** `next` carries the first page's cursor, and later pages select and order by the index as of that: see [pinned-pages](../pinned-pages.md).
- **Test.** `tests/web/test_reads_agree.py`: `test_pages_give_once_whatever_stands_throughout_however_it_changes`.
