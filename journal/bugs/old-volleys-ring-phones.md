# New ties sent an SMS for each old volley

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** A correction of the ties rang a phone for 8 of 9 incidents that were five days old.
- **Cause.** An old incident was left alone only if it had no news. A phone is not told of further sounds, so those stayed news for ever.
- **Fix.** For a phone, an incident's age is that of its newest sound.
- **Test.** `test_new_ties_ring_no_phone_for_an_old_volley`.
