# A GPX file of ties, and an EUI in capitals, named no cause

- **Found by** an independent test of the map page (by a model).
- **How it showed.** The first was said to lack a header, and the second was an array that never reported.
- **Cause.** Neither was looked for.
- **Fix.** XML is refused by name. An EUI is put in lower case if only that name has reported.
- **Test.** `tests/web/test_reads_agree.py`: `test_a_tie_may_give_an_eui_in_capitals`.
