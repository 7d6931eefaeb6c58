"""One Bayesian estimator of a site's map, for sites where sounds are rare. See docs/method-ties.md."""
