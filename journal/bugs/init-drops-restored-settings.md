# A later `init` dropped the alerts that a restore had added

- **Found by** A reading of the operator's tools (by a model).
- **How it showed.** The operator's folder never got them, and its copies replace each machine's settings. The site then alerted nobody.
- **Cause.** Nothing links a machine's folder to the one where `init` is run.
- **Fix.** On a machine's folder, `restore` also keeps what it adds in `restored/added.toml`. A node refuses to start if its settings were replaced by a file that lacks any of that, and says how to add it or give it up. The note goes once a copy from `init` has it all. Adding them again unasked lost: a trial whose `soundfix.toml` names no broker could then take the real site's uplinks.
- **Test.** `test_no_node_starts_without_the_broker_that_its_machine_got_from_a_backup` in `tests/cluster/test_other_machines.py`.
