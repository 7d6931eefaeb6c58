# No setting let an alert reach OpenTAKServer over TLS

- **Found by** An independent test against other software's habits (by a model).
- **How it showed.** `test-alert` failed with "IP address mismatch".
- **Cause.** That server always issues its certificate to the name `opentakserver`.
- **Fix.** Every tool and broker takes `server_name`, and the refusal names that key.
- **Test.** `test_a_tool_under_another_name_is_refused_with_the_key_that_lets_it_be_reached` in `tests/connectors/test_certificates.py`.
