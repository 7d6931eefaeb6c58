# A token for one section got another's positions and notes

- **Found by** two independent tests (by models), of earlier leads and of the clients.
- **How it showed.** After an outage, West's feed was sent a shot in East to within a metre. West could also read a note on a retracted incident of East's, and mark it.
- **Cause.** The token's limit was an ordinary filter, and a filter passes every revision after one that matched. A `delayed` line matches by its region's box. Apart from that, history showed every retracted incident to everyone, since it has no place.
- **Fix.** `web/sections.py` decides both. On the feed, a line that lies elsewhere is replaced by a bare retraction. In history, a retracted event or incident is judged by its last line that stood.
- **An option that lost.** Sending nothing would have left the `delayed` line, or a first position inside the section, on the ranger's map for good. A new status would not have been understood by existing clients.
- **Later.** [Lines of an untied map](section-token-sees-an-untied-map.md) were left out of this fix.
- **Test.** `tests/web/test_section_tokens.py` calls every route that the OpenAPI document lists.
