# Tests that hide a verdict from the map page could let it through

- **Found by** a review of the tests (by a model), which delayed the browser's calls at random.
- **How it showed.** With the page's reads of marks 0.25 s late, tests of unseen verdicts failed, since the page had seen the verdict.
- **Cause.** They made new calls fail and then gave the rival verdict at once. The call that loads a newly opened incident could still
  be on its way, and then brought that verdict. The page was right to let the ranger overrule it.
- **Fix.** `cut_off` in `tests/web/test_map_page.py` also waits until no such call is open.
- **Test.** The fault was in the tests' own set-up. No assertion changed, and they all pass with that delay.
