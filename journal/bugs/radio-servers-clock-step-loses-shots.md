# A step back of the radio server's clock spoiled every array that rebooted afterwards

- **Found by** an independent test of the radios (by a model).
- **How it showed.** After a step of an hour and a reboot, 5 of 7 shots were not located. After a step of 20 s, all were dated 20 s early.
- **Cause.** Every prompt uplink got the step as its age, for ten minutes or for days. A new boot has no clock to check an age against, so its clock
  was founded on them.
- **Fix.** A wait makes an uplink late by its array's own clock too, and a step does not. One array that denies a wait withholds the ages, and three
  prove a step. With no array to go by, ages are withheld if the stamps went back. A wait that then stays the same for 10 s is a step, and so is a
  steady one of over a minute. A backlog that drains for over ten minutes now keeps its ages, which the old rule took for a step.
- **Left.** A step that falls in a longer silence, in which every array also reboots, looks exactly like a slower link. If it is over a minute, only
  the first two uplinks or 10 s get it as an age.
- **Test.** `test_a_step_back_gives_no_report_an_age_though_arrays_reboot_and_a_later_queue_does`.
