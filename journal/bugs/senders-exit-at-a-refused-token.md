# `detect` and the forwarder exited at the first 401, and lost their queues

- **Found by:** An independent test of the links to the site (by a model).
- **How it showed:** A device token was renewed 7 s late. Both senders had ended by then, with a shot in one's queue, and `detect` then died of a segmentation fault.
- **Causes:** Any status from 300 to 499 raised `Refused`, which neither caught. `detect` had a queue of its own, and closed its audio while another thread still read it.
- **Fix:** `detect` sends through the forwarder, on a second thread, and reads on the thread that closes the audio. The forwarder treats a refusal as a stall, and tries again within 10 s.
  A request that is refused for its content is halved until the bad report is alone. A status does not prove that, since a proxy gives 400 for a wrong port, so the forwarder first
  checks that an empty request is taken. The backlog holds 500,000 reports. A recording still ends at a refused token, since it can be sent again.
- **Options that lost:** Keeping the lines that a receipt refuses, in case the token's arrays are widened. A neighbour's device would then fill the queue, and be a fault for ever.
- **Cost:** A program that waited for `Refused` from the forwarder must now raise it in `on_stall`.
- **Tests:** `tests/web/test_resending.py`, the last three, and `test_a_live_stream_keeps_its_reports_until_its_token_is_renewed` in `tests/detect/test_detect_command.py`.
