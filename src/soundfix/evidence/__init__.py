"""One signed file that shows how an incident was located, and the check of such a file. No I/O."""
