# A well located shot was retracted when a third of its labels were wrong

- **Found by:** An independent test of quiet sites (by a model). It lost 4 of about 1,000 shots with such labels. Release 0.6.0 lost none of the four.
- **How it showed:** A shot was published within 7 m of the truth, and retracted as its track closed. It got no other line, and the region stayed `healthy`.
- **Cause:** `locate/associate/coincidences.py` excused far arrays that heard a sound on time only if 70% of its labels agreed. Otherwise the shot's own far hearers were a noise beyond earshot, as thunder's are.
- **Fix:** They are also excused for a shot among the arrays whose fix is sharp, or whose hearers surround it. A front from afar fits neither.
- **Result:** All four shots stand. Sixteen new storms give as many false alerts as before, which is seven.
- **Test:** `test_a_shot_that_fades_slowly_is_located_though_far_hearers_call_it_something_else`.
