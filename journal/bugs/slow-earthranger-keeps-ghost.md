# A slow create landed after the retraction

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** The create timed out, the retraction found no event, and the create then landed. The ghost stayed red.
- **Cause.** A write that timed out was taken never to land after its retry.
- **Fix.** After any failed call the incident is sent again for five minutes. See [late-writes.md](../late-writes.md).
- **Test.** `tests/connectors/test_tools_end_right.py`: `test_a_create_that_lands_after_the_retraction_is_retracted_too`.
