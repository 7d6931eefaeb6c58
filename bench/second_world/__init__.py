"""A second world generator, which shares no code with the service or its simulator.

It was written from the report contract, the world folder's format and the simulator's
headline figures alone. Its noise laws differ on purpose, so that a score on its worlds
shows whether the service learns noise or has been fitted to one generator.
The same scenario and seed always give the same bytes. Each effect of a real forest, such as
rain or rifles, draws from a random stream of its own, and any scenario may take any of them.
"""
