# The way back from an upgrade ended in a traceback

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** The earlier release's `restore --replace` failed on the archive that it was to replace.
- **Cause.** It reads that archive for revocations, and cannot read format 2. The changelog left out a step.
- **Fix.** The changelog says to move the data folders away first. Releases that are out cannot be changed.
- **Test.** None: the project's tests have no earlier release to run.
