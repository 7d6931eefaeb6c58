# A detector that fired twice made most sounds two events

- **Found by** an independent test (by a model), after a like fault of a seismic detector.
- **How it showed.** On three arrays in ten, each report was followed by another 32 to 40 ms later. 56 to 66% of sounds were published twice.
- **Cause.** Only a report within 20 ms of another was passed over.
- **Fix.** One from the same direction within 50 ms is too, and a longer gap is learned for each array and stored in the epoch: [the options](../retriggers.md).
  That test now has 0.3% twins.
- **Test.** `tests/locate/test_retriggers.py`.
