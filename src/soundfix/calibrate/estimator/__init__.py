"""One Bayesian estimator of the map of a site where sounds are rare. See docs/internals/map-from-ties.md."""
