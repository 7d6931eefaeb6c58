"""The feed's part of the ledger: its steps in the log, how they are applied, and the newest lines."""
