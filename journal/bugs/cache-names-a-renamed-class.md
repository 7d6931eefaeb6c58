# Cached code named a class that had been renamed

A replay that was to show that renaming changes no answer located nothing. The linker's compiled code takes a named tuple, and the cached
file refers to that tuple's class by name. The cache's key had the tuple's fields but not its class, so the old file was chosen, and could not be loaded.
A site that kept its cache through an upgrade would have had a calibrator that failed in every round.

The key now has the class and its module. `tests/cluster/test_compiling.py` renames one.
