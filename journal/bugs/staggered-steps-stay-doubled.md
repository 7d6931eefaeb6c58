# Steps of all clocks at different moments left sounds doubled

- **Found by** an independent test of the new dating of steps (by a model). No release had it.
- **How it showed.** On a slow radio, every clock stepped back 1 s at its own moment within a minute. In five worlds 6 to 18 sounds stayed doubled, where there had been 0 to 4.
- **Cause.** No array was left as a witness. So [the first pass](../solving-a-stretch-again.md) cut all clocks near one moment, and later passes judged those cuts by the sounds that they had made.
- **Fix.** A step that receipts hide is not dated again without witnesses. Those worlds now leave 0, 1, 1, 2 and 6 sounds doubled, and three new ones 0, 0 and 1.
  Exempting the steps that twins had found left 12 to 18 in three worlds of four.
- **Test.** `tests/calibrate/test_steps_on_a_slow_radio.py`.

## Open: a step forward of all clocks

The same test found that a step of 2 s forward on that radio leaves about seven minutes of sounds late, and outside their bounds. Release 0.6.0 does so too.
It makes no twins, and is probably within the radio's tolerance. No fix has been tried. The same file has it as an expected failure.
