# On Python 3.13, a broker's usual private authority was refused

- **Found by** An independent test against other software's habits (by a model).
- **How it showed.** The node was ready and never subscribed.
- **Cause.** From 3.13 on, the default context is strict, and refuses an authority with no key usage.
- **Fix.** Every client context for a party outside the site is built in `cluster/files/tls.py`, with the same flags on each Python. The test patches the newer default into any Python. One handshake was also tried on 3.13.16 itself, where the default context refused the authority and this one took it.
- **Test.** `test_a_broker_with_an_old_authority_and_another_name_is_reached` in `tests/connectors/test_certificates.py`.
