"""Stitching a drawn site."""

from soundfix.districts.compose import compose
from tests.support.districts.drawn import NOW_S


def stitched(site):
    return compose(site.plan, site.maker().advance(NOW_S).stitch, site.versions)
