# Archives diverge in a rolling upgrade from the unreleased commit 40e3c2e

- **Found by** An independent test of the operator's tools (by a model).
- **How it showed.** With two nodes upgraded and one not, two tokens brought the same reports and retired names returned past a quota. The upgraded nodes ended with 220 reports, and the third with 340.
- **Cause.** `GuardedReports` gained `copies` and `regained` with no new format. That commit takes the record and ignores both.
- **Fix.** None. That build was never released, and no release has `GuardedReports`, so upgrades from 0.3.0 and 0.4.0 are not affected. A site that runs such a build must stop all its nodes before it upgrades.
- **Test.** None.
