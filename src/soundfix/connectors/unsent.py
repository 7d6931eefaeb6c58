"""Which incidents a tool was not sent for want of ties, or were given up. No I/O.

An amendment must open those, and no others: one that the tool lacks for any other reason was deleted there.
They may be a whole history, so only one span of numbers is kept for each frame that they were published in.
"""

Spans = dict[str, tuple[int, int]]

_MOST_FRAMES = 24
_ANY_FRAME = ""


class Unsent:
    """One tool's. A correction looks at them again, and passes over anew those that still lack ties."""

    def __init__(self, passed_over: Spans, under_review: Spans) -> None:
        self.passed_over = dict(passed_over)
        """Since the last correction began."""
        self.under_review = dict(under_review)
        """Before that, until the correction is over."""

    def add(self, frame: str, number: int) -> None:
        """Note an incident that has been passed over."""
        _widen(self.passed_over, frame, number, number)

    def may_hold(self, frame: str | None, number: int) -> bool:
        """Return whether an incident may have been passed over, in this frame or, with None, in any."""
        return any(
            first <= number <= last and (frame is None or key in (frame, _ANY_FRAME))
            for spans in (self.passed_over, self.under_review)
            for key, (first, last) in spans.items()
        )

    def first(self) -> int | None:
        """Return the oldest incident that the correction under way must look at again."""
        return min((first for first, _ in self.under_review.values()), default=None)

    def begin_review(self) -> None:
        """A correction begins."""
        for frame, span in self.passed_over.items():
            _widen(self.under_review, frame, *span)
        self.passed_over = {}


def _widen(spans: Spans, frame: str, first: int, last: int) -> None:
    key = frame if frame in spans or len(spans) < _MOST_FRAMES else _ANY_FRAME
    old_first, old_last = spans.get(key, (first, last))
    spans[key] = min(first, old_first), max(last, old_last)
