# The evidence page, `verify` and GPX left out a position's warning

- **Found by** two independent tests (by models), of the operator's tools and of the clients.
- **How it showed.** An incident was `unconfirmed`, and rangers had been told so. The page for a court, its check and the GPX export said only that the ellipse holds 95 times in 100.
- **Cause.** Each place that shows a position chose its own flags.
- **Fix.** They take them from one list, in `model/cautions.py`. A test fails if an event or an incident gains a flag that the list lacks.
- **Not covered.** The page does not say that a retraction was caused by a withdrawal.
- **Test.** `tests/web/test_cautions.py`.
