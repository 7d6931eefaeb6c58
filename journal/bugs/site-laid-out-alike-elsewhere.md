# A site that is laid out again elsewhere, alike, has its shots put at the old place

- **Found by** reasoning about [what a reboot did](../what-a-reboot-did.md), and then shown by a test.
- **How it shows.** A tied site is switched off for an hour, and laid out 5 km east with the same layout and headings. Its next shot is put at the old site.
- **Why no fix is possible.** Reports hold only times, directions and levels. A site that merely lost its power for that hour sends the same ones, field for field, and its shot must be located.
  Only a new tie tells the two apart. Marking every line until one came would mark every site for good after its first long power cut.
- **What is caught.** A layout that differs by over about 20 m locates nothing and says so. Other headings leave a tied region `unconfirmed` until a new tie.
- **Tests.** In `tests/site/test_tied_site_carried_off.py`, one shows that the two histories have the same reports, and one is the expected failure.
