# When a survey came back, old shots were published again

- **Found by** an independent test of positions and history (by a model).
- **How it showed.** About 25 of 613 earlier sounds got a second event, with an ellipse of 40 to 640 m.
- **Cause.** The past was read again by a map that had [dropped](survey-return-unplaces-the-rest.md) the arrays which the
  first events cite, so their other reports made new ones.
- **Fix.** Those arrays keep their places and clocks.
- **Test.** That of the dropped arrays.
