"""Who may do what on the HTTP API. A station holds only the hashes of tokens, so it has none to lose."""

from enum import StrEnum
from hashlib import sha256
from typing import Annotated, Self

from msgspec import Meta, Struct


class Role(StrEnum):
    """Each role may do all that the ones before it may."""

    READ = "read"
    SUBMIT = "submit"  # and cancel, and change a priority
    REDIRECT = "redirect"
    MAINTAIN = "maintain"  # drain, and put back in service
    OPERATE = "operate"  # evacuate, retire and the rest, for which there is no undo

    def covers(self, needed: "Role") -> bool:
        return _RANKS[self] >= _RANKS[needed]


_RANKS = {role: rank for rank, role in enumerate(Role)}


class ApiToken(Struct, frozen=True, forbid_unknown_fields=True):
    role: Role
    """What the token may do."""
    sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    """The token's hash, which `skerry token add` writes."""

    @classmethod
    def of(cls, token: str, role: Role) -> Self:
        return cls(role, token_hash(token.encode()))


def token_hash(token: bytes) -> str:
    """A token is 256 random bits, not a password, so a fast hash will do."""
    return sha256(token).hexdigest()
