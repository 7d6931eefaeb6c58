# `--dir` lost to the variables

- **Found by:** An independent test of the API and commands (by a model).
- **How it showed:** `ties --clear --dir TRIAL` cleared the live site.
- **Cause:** The folder was read only if the URLs or the token were missing.
- **Fix:** A given `--dir` puts `SOUNDFIX_URL` and its token aside. The token of `SOUNDFIX_DIR` goes only to that
  folder's nodes.
- **Test:** `test_the_dir_option_outranks_the_variables` in `tests/cli/test_site_choice_and_files.py`.
