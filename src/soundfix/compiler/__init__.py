"""How Numba is made to cache and link. It knows nothing of sounds."""
