"""A client's stamp as a witness that the station's ledger has gone back in time.

Every stamp begins with a *testimony*: the highest number that the ledger had committed and synced, with a tag
under the station's own key. A whole ledger still has a number that high. So a testimony from beyond the
ledger proves a loss, even if every disk of the site has come back from a snapshot. One whose tag is wrong
proves nothing.

A ledger numbers on in a later epoch, above the lost numbers. So a testimony is compared with what the ledger
had when the sequencer took office, and with the numbers that the sequencer has given since.

While a proved loss awaits its acceptance, the station testifies to nothing of its own, and gives back what it
has been shown. It may only be on the wrong disk, and the right one must not then seem to have gone back.
"""

import hmac
from typing import NamedTuple

from skerry.induct.roles.ledger_roles import HeldLedger, Primary
from skerry.ledger.checkpoints import has_proved_loss
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader
from skerry.model.node_names import name_of
from skerry.model.ports import NodeContext

_TAG_CHARS = 24


class _Testimony(NamedTuple):
    accepted_epoch: int  # a loss that is accepted later covers this testimony's history too
    volume: int
    number: int


class StampWitness:
    def __init__(self, context: NodeContext, own: HeldLedger) -> None:
        self._context = context
        self._own = own
        self._signed: tuple[_Testimony, str] | None = None
        self._unjudged: _Testimony | None = None

    @property
    def testimony(self) -> str:
        """A client keeps only its last stamp, so one that has yet to be judged is given back."""
        ledger = self._own.ledger
        number = 0 if has_proved_loss(ledger.header) else ledger.highest_durable
        latest = self._unjudged or _Testimony(ledger.header.accepted_epoch, ledger.installed.volume, number)
        if self._signed is None or self._signed[0] != latest:
            self._signed = latest, self._with_tag(".".join(f"{part:x}" for part in latest))
        return self._signed[1]

    def hear(self, stamp: str) -> None:
        """Takes any text that a client has sent as its stamp."""
        signed = stamp.partition("-")[0]
        text = signed.rpartition(".")[0]
        if not (signed.isascii() and hmac.compare_digest(signed, self._with_tag(text))):
            return
        heard = _Testimony(*(int(part, 16) for part in text.split(".")))
        if (role := self._role_to_judge()) is None or self._proves_a_loss(heard, role):
            self._unjudged = max(heard, self._unjudged or heard)

    def judge(self, now: float) -> None:
        """Call it before any answer. It marks the ledger if a testimony has proved a loss."""
        if (heard := self._unjudged) is None or (role := self._role_to_judge()) is None:
            return
        if not self._proves_a_loss(heard, role):
            self._unjudged = None
        else:
            self._context.recorder.count("ledger_damaged")
            self._context.recorder.event("ledger_damaged", induct=name_of(self._context.me), lost=[])
            epoch = max(role.sequencer.epoch, heard.number >> EPOCH_SHIFT, heard.accepted_epoch + 1)
            self._own.ledger.write_header(LedgerHeader.undone_upto(epoch))
            self._own.react(now)

    def _role_to_judge(self) -> Primary | None:
        """The station's role, if it can judge a testimony now."""
        role = self._own.role
        return role if isinstance(role, Primary) and not has_proved_loss(self._own.ledger.header) else None

    def _proves_a_loss(self, heard: _Testimony, role: Primary) -> bool:
        """The numbers of an earlier volume mean nothing in this one."""
        header, volume = self._own.ledger.header, self._own.ledger.installed.volume
        if heard.accepted_epoch < header.accepted_epoch:
            return False  # the loss has been admitted
        return heard.volume > volume or (heard.volume == volume and not role.sequencer.has_had(heard.number))

    def _with_tag(self, text: str) -> str:
        tag = hmac.digest(self._context.keyring.own_key(), f"stamp {text}".encode(), "sha256")
        return f"{text}.{tag.hex()[:_TAG_CHARS]}"
