# The backfill located strays as sounds on a quiet site

- **Found by** an independent simulator (by a model), with 500 false reports a day from each array, no headings, and clocks from receipts.
- **How it showed.** Five events were located in the first eight hours, each from three to nine strays, about 23 s after their time.
- **Cause.** A batch counted the silence only of arrays that had a report in it. On a quiet site those are just the ones whose strays fell together, so nothing spoke against them.
- **Fix.** Where clocks rest on receipts, an array that delivered in the 1,000 s before is a witness too (`site/backfill/listeners.py`). That world now has no ghost in those hours.
- **Test.** `tests/site/test_listeners.py`.
