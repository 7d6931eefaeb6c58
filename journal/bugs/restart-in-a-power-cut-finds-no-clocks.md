# A calibrator that restarted in a power cut found no clocks

- **Found by** a test of slow gateways through a restart.
- **How it showed.** All 25 arrays of a quiet site rebooted, and the service restarted. After 30 shots none had a true clock. Shots were located with
  stand-ins, and so vaguely.
- **Cause.** There were two. The search for clocks did not run until some sound had been located by true clocks, which a restart could leave it without. And the reports of
  earlier boots, which a restart reads again, counted as sent since the reboot. So the search by districts, which ends at 60 of those, seemed to have been tried.
- **Fix.** Lost clocks are sought with no located sounds too, and only the present boot's reports count. At least 23 of the 25 are then found.
- **Test.** `test_the_clocks_are_found_again_if_the_service_restarts_in_the_power_cut` in `tests/calibrate/test_links.py`.
