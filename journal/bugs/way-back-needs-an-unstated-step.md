# The way back to an earlier release ended in a traceback

- **Found by:** An independent test of the operator's tools (by a model).
- **How it showed:** The old release's `restore --replace` failed on the newer format.
- **Cause:** It reads the archive that it replaces, and the manual did not say to move that away.
- **Fix:** The manual gives the steps. A release that is out cannot be changed.
- **Test:** None in the project, since it needs the earlier release's program.
