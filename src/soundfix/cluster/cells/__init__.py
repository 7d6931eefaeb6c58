"""A site of many cells: running them, reaching them, and answering for them as one."""
