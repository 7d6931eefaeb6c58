"""The feed's lines in the packed form that the log, memory and the archive hold. `layout.py` defines it."""
