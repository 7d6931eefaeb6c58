# A site on slow links never resumed after a power cut

- **Found by** an independent test of outages (by a model).
- **How it showed.** With a round trip of 0.6 s, each replica said for ever that the other two were silent.
- **Cause.** A node's question to another had 1 s in all, and a new connection takes three round trips.
- **Fix.** [Those limits follow the measured round trip](../timeouts.md). The same site now resumes after 41 s.
- **Test.** `test_a_site_is_founded_by_satellite_and_its_timeouts_follow_the_links_both_ways`, since a first start asks the same questions.
