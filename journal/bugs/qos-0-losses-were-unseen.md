# Uplinks at QoS 0 were lost unseen

- **Found by** a reading of the code (by a model).
- **How it showed.** After a broker restarted, or a connection died, nothing said that uplinks were missing.
- **Cause.** At QoS 0 a broker writes a message to each subscriber once and keeps no copy, and the radio server does not resend. Bytes that went into
  a dead connection exist nowhere, so no subscriber can bring them back. More connections only make it rarer that all are dead at once.
- **Fix.** Each node shares the spans in which it had no subscription. If every group had one at the same time, that is a problem of the site for an
  hour. A node that is down is also taken out of its group after 10 s, where it swallowed its share for as long as it was away. Gaps in the frames'
  counters were rejected as a sign, since radios lose frames all the time.
- **Second fix.** A time in which no node ran showed nothing. A node that starts now counts a break from the last report that its archive has.
- **Left.** The loss itself. Only QoS 1 or a webhook prevents it. Where nodes share the uplinks out, a time in which none ran is still not shown.
- **Test.** `test_a_break_of_the_only_subscription_at_qos_0_is_a_problem` and `test_breaks_lose_uplinks_only_if_every_group_has_one_at_once`.
