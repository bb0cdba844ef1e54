"""A place in the hub's stream of outcomes, and its form as text, such as `0:71,2:58+3fa07c19b2e4`.

It has a position for each ledger. While a station is down, its mirrors send outcomes *early*, which moves no
position, and each comes again once the station has numbered it. So the cursor also has a digest of each early
outcome until then, and the repeat is left out, though the reader may have restarted meanwhile.

A delivery that only its carrier has reported has no time. If its chute's receipt first meets that report in a
recovery, the station numbers it again. So the cursor keeps the digests of the latest such deliveries too.
"""

import re
from collections import defaultdict
from hashlib import blake2b

from skerry.model.errors import BadInput

_PART = re.compile(r"([0-9]{1,4}):([0-9]{1,19})((?:\+[0-9a-f]{12}[ut]?)*)")
_UNCONFIRMED = "u"  # after a digest: that outcome may yet be corrected, which is no repeat
_TIMELESS = "t"  # after a digest: that delivery has had its turn, and may get another
_TIMELESS_MAX = 32  # for each ledger. Nothing says that one will not come again, so the oldest gives way
_EARLY_MAX = 4096  # for each ledger: far more than a fleet carries, but after a gap some never come again


class HubCursor:
    def __init__(self, text: str) -> None:
        self.positions: dict[str, int] = {}
        self._early: defaultdict[str, dict[str, None]] = defaultdict(dict)  # the oldest first
        for part in text.strip().split(",") if text.strip() else ():
            if not (match := _PART.fullmatch(part)):
                expected = "expected the cursor of an earlier outcome, or an empty one"
                raise BadInput(f"cursor: {part[:80]!r}: {expected}")
            induct = f"induct-{int(match[1])}"
            self.positions[induct], self._early[induct] = (
                int(match[2]),
                dict.fromkeys(match[3].split("+")[1:]),
            )

    def __str__(self) -> str:
        parts = (
            "+".join((f"{induct.removeprefix('induct-')}:{position}", *self._early[induct]))
            for induct, position in sorted(self.positions.items())
        )
        return ",".join(parts)

    def advance(
        self,
        induct: str,
        position: int,
        uid: str,
        reason: str | None,
        *,
        is_early: bool,
        is_timeless: bool = False,
    ) -> bool:
        """Moves past an event of a ledger's stream. False if the reader has had its outcome before."""
        early, final = self._early[induct], blake2b(uid.encode(), digest_size=6).hexdigest()
        mark = final + _UNCONFIRMED * (reason == "unconfirmed")
        is_new = early.keys().isdisjoint((mark, final, final + _TIMELESS))
        self.positions[induct] = position
        early.pop(final + _UNCONFIRMED, None)
        if is_early:
            early[mark] = None
        else:
            early.pop(mark, None)
            if is_timeless:
                early[final + _TIMELESS] = None
                for oldest in [one for one in early if one.endswith(_TIMELESS)][:-_TIMELESS_MAX]:
                    del early[oldest]
        if len(early) > _EARLY_MAX:
            del early[next(iter(early))]
        return is_new
