"""With this folder on PYTHONPATH, a small part's standby is warm, and says so when it takes over."""

import sys

_HEAVY_HZ = 20.0  # Every part of a site that is being checked has more reports a second.

if any(word.endswith("core_process") for word in sys.orig_argv):
    from soundfix.site.parts import duty
    from soundfix.site.site import Site

    def _lead(self: Site, *arguments: object, **options: object) -> object:
        if self._tracks.told:
            print("a warm standby takes over", file=sys.stderr, flush=True)
        return _true_lead(self, *arguments, **options)

    duty.HEAVY_HZ = _HEAVY_HZ
    _true_lead, Site.lead = Site.lead, _lead
