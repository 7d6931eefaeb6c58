# Many ties tilted a long site by kilometres

- **Found by** stitching a drawn site of 340 km with 3,000 ties.
- **How it showed.** The ends of level ground were 2 to 4 km apart in height.
- **Cause.** The whole network was allowed one district's sigma of tilt, a hundredth. Ties on level ground say nothing of a tilt, so their noise set it.
- **Fix.** That sigma is at most 60 m over the site's radius. The heights then span 110 to 210 m, and the worst error on the level also falls, in one case from 13 to 6 m.
- **Test.** `test_many_ties_do_not_tilt_a_long_site`.
