# A ranger's mark overruled a verdict that he had not seen

There were four causes.

| Cause | Now |
|---|---|
| The newest mark stood, so Seen replaced Confirmed. | A new `seen` is stored with `keeps_verdict`. A stored one without it still ends a verdict, since rangers used that to undo a False. |
| The service looked for an unseen verdict only if a mark came 3 s late. | It always looks. Marks' times rise in the order of storing, so one time says what a page had shown. |
| A note was held, or discarded, with its verdict. The same note twice passed for a resend. | The note is saved by itself. A new idempotency key makes a new note. |
| Marks were polled every 5 s, in one loop with calls that could hang for 60 s. | The feed says when there are new ones, and they have a loop of their own with a timeout of 4 s. |

Tests: `tests/web/test_map_page_touch.py`.
