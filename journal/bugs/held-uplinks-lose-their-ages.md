# Uplinks that waited through a node's restart lost their ages

- **Found by** an independent test of the radios (by a model).
- **How it showed.** Arrays rebooted during an outage of 72 s. Afterwards, shots that had been heard live were dated 38 to 65 s early.
- **Cause.** The disk kept no time for a held uplink, and a restarted node had forgotten how prompt uplinks are stamped. So a queue passed for the
  radio's own delay.
- **Fix.** `uplinks.sqlite` keeps both, by the machine's wall clock, in two new tables. An earlier release's file gains them as it is opened. Since either
  clock may have been set meanwhile, a wait that stays the same for 10 s after a restart is taken for a step.
- **Left.** One of four reruns still dated shots 44 to 51 s early, within their bounds. The suspected cause is that a live uplink was stored before
  the held ones, since the calibrator takes a report back only as far as the one before it. That is [since fixed](ages-behind-a-live-report.md).
  If the machine's clock is set while the node is down, the ages of what it held are wrong by as much. Uplinks with no stamp that wait
  upstream still have no age.
- **Test.** `test_an_uplink_that_waits_through_a_restart_keeps_its_age`.
