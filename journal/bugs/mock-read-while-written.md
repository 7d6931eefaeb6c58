# A test read a stand-in while its thread wrote to it

- **Found by** the project's own tests, once in 1,060 runs.
- **How it showed.** `test_incidents_are_corrected_in_rangers_tools` failed with "dictionary changed size during
  iteration".
- **Cause.** It iterated a receiver's messages while the receiver's thread added one. The failure of the unshipped work on
  cells was another: its count of untied incidents passed 2, by reading because that courier ran corrections in a second
  task. That code is not shipped.
- **Fix.** The stand-ins hand out copies.
- **Test.** The same test, with its assertions unchanged.
