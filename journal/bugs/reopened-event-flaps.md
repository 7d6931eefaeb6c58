# An EarthRanger event that a ranger had reopened was resolved again and again

- **Found by** an independent test of the connectors (by a model).
- **How it showed.** soundfix wrote the state 24 times in 23 s.
- **Cause.** Recent servers type a change to `active` by the event's newest state, so while it is active the reopening is `update_event_state`.
  soundfix did not know that type, and took the ranger's earlier `resolved` for the last word. The project's stand-in fixed the type at the change,
  which hid this.
- **Fix.** That type sets `active`, and so does one that is named after another field if its message names the state. The stand-in now types updates
  as `get_update_type` does in PADAS/er-server.
- **Test.** `test_an_event_that_a_ranger_has_reopened_stays_active`.
