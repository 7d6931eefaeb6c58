# A test of random lines could fail on a line of padding

- **Found by** a review of the tests (by a model), which ran every Hypothesis test on 20 times as many new examples.
- **How it showed.** `test_whatever_is_accepted_is_sane` failed on a line of one zero byte.
- **Cause.** The parser ignores the zero bytes and Ctrl-Z with which firmware ends a text, so such a line is blank. The test expected
  a refusal. `derandomize` did not rule that example out, since Hypothesis also draws on the constants of every module that is
  loaded. So any commit, or another order of test files, could have brought it up.
- **Fix.** The test counts exactly those bytes as padding. Every other line must still give one report or one refusal.
- **Test.** The same one, which now always tries two such lines.
