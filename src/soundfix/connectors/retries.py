"""When a message that has failed is tried again. No I/O: time comes as an argument."""

from dataclasses import dataclass

from soundfix.connectors.alert import TIMEOUT_S, Traits

_GAPS_S = (1.0, 2.0, 5.0, 10.0, 30.0)
_SINGLED_OUT = 10  # After so many failures while the tool took others, a message is tried only now and then.
_LONG_GAP_S = 600.0
# A gateway may deliver what it reports as failed, and then each try rings a phone. So the rest is a share of
# the time for which the message has failed, and the larger the more likely it is to have been delivered.
_REFUSAL_SHARE, _ERROR_SHARE, _SILENCE_SHARE = 0.1, 1.0, 2.0
_LONGEST_GAP_S = 86_400.0


@dataclass(slots=True)
class Failures:
    """Of one incident or notice, in this term."""

    first_s: float
    """When the first try began."""
    count: int = 0
    num_singled_out: int = 0
    """The failures before which the tool had taken another message, since the one before."""
    num_delivered: int = -1
    """How many messages the tool had taken at the last failure."""
    retry_s: float = 0.0
    """When it may be tried again with something new to say."""
    rest_until_s: float = 0.0
    """When it is tried again in any case."""

    def add(
        self, traits: Traits, began_s: float, now_s: float, refused: bool, num_delivered: int = 0
    ) -> None:
        """A try has failed."""
        self.num_singled_out += 0 <= self.num_delivered < num_delivered
        self.count, self.num_delivered = self.count + 1, num_delivered
        self.retry_s = now_s + _GAPS_S[min(self.count, len(_GAPS_S)) - 1]
        rest_s, failing_s = _LONG_GAP_S * (self.num_singled_out >= _SINGLED_OUT), began_s - self.first_s
        if traits.wakes_people and not refused and now_s - began_s >= TIMEOUT_S:
            rest_s = max(rest_s, min(_SILENCE_SHARE * failing_s, _LONGEST_GAP_S))
        elif traits.wakes_people:
            share = _REFUSAL_SHARE if refused else _ERROR_SHARE
            rest_s = max(rest_s, min(share * failing_s, _LONG_GAP_S))
        self.rest_until_s = max(self.retry_s, now_s + rest_s)
