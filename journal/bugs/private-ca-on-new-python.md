# On Python 3.13, a broker's usual private authority was refused

- **Found by** An independent test against other software's habits (by a model).
- **How it showed.** The node was ready and never subscribed.
- **Cause.** From 3.13 on, the default context is strict, and refuses an authority with no key usage.
- **Fix.** Every client context for a party outside the site is built in `cluster/files/tls.py`, with the same flags on each Python. It was tested on 3.11 with the newer default patched in, and not on 3.13 itself.
- **Test.** `test_a_broker_with_an_old_authority_and_another_name_is_reached` in `tests/connectors/test_certificates.py`.
