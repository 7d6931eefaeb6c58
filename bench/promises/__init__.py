"""An independent check of the service's promises: record what clients see under faults, then judge it.

It talks to the nodes in plain HTTP and shares no logic with them. Only the world and the figures that need
its truth come from the simulator. docs/promises.md lists the promises, and README.md says how to run it.
"""
