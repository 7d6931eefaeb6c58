# Ages that nothing has checked

A radio server's stamp that is 20 s old means a wait of 20 s, or a clock that is 20 s slow. A wait was stated as an age unless something spoke
against it. So after a reboot of the arrays, with a second server, or on a machine with a fast clock, shots were dated early and outside their bounds.

The two histories can have the same input. `test_no_age_is_told_where_a_slow_link_and_a_wrong_clock_look_the_same` plays both.

| Option | Why it lost or won |
|---|---|
| A second field in each report, for an age that may be false | It changes the stored rows and the dating, to say what a missing age already says. |
| **State a wait only once something has borne it out** | An array's own clock does that, and so does a wait that falls, since a backlog drains and a clock's error does not. |

The cost is that the first second of a backlog has no age, if none of its arrays' clocks is known. With 16 arrays' clocks kept through a
restart, a slow link on a site of 40 got no age for its first 24 uplinks. So 64 are kept.

A time that rests on the machine's wall clock no longer goes to the disk or to another node. One that is read from the disk counts only if that
clock agrees with the service's, to within 2 s.

## Airtime

A server stamps an uplink when its last symbol has come. At SF12 that is 1.42 s later than at SF7, and the slow rates are at a site's rim, so the
lag looked like a shift of the sound. Airtime is now part of the age. The Things Stack states it, and for ChirpStack it is computed from the rate.
The formula gives 62, 206, 371 and 1,483 ms at SF7, 9, 10 and 12. It leaves out MAC commands, and is not known for ChirpStack's FSK or LR-FHSS.
No simulator sends envelopes with rates, so what this gains in ellipses has not been measured.

Any age had also told the dating, for good, that its link could hide no lag. With airtime that would be true of every radio, and a wait in
doubt after a reboot left its shots outside their bounds. A lead that begins with no age now takes that trust away, until an age comes again.
