# `restore`, `recover` and `backup` crashed when run as the service's user

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** Installed as the manual says, each ended with Numba's "no locator available".
- **Cause.** That user has no home and cannot write to the installation. Only the systemd unit names a folder for compiled
  code.
- **Fix.** With nowhere to keep compiled code, a process does without.
- **Test.** `tests/cli/test_without_a_cache.py`.
