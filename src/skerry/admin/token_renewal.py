"""New API tokens for a site that grows from one or two computers.

All the computers of such a site can be restored to before its growth, and nothing on them then shows that.
The site would answer 404 for tasks that it had saved since. But it would also know only the old tokens. So
the plan that makes it grow replaces every token, and the restored site answers 401 to every client.

A token's successor is derived from the operator's signing key and the old token's hash. So a command that is
repeated, or is completed from another copy of the folder, arrives at the same tokens, and none can be lost.
"""

import hmac
from base64 import urlsafe_b64encode
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from skerry.model.api_tokens import ApiToken, token_hash
from skerry.site_plan import Draft, SitePlan


class Renewal(NamedTuple):
    old_hash: str
    secret: str

    @property
    def new_hash(self) -> str:
        return token_hash(self.secret.encode())


def with_new_tokens(draft: Draft, earlier: Collection[SitePlan], signing_key: bytes) -> Draft:
    """Each token that one of these plans has keeps its name and its role, and gets a new secret."""
    used = {token.sha256 for plan in earlier for token in plan.tokens.values()}
    renewed = {
        name: ApiToken.of(next(_successors(token.sha256, signing_key)), token.role)
        for name, token in draft.tokens.items()
        if token.sha256 in used
    }
    return draft._replace(tokens={**draft.tokens, **renewed})


def renewals(old: SitePlan, new: SitePlan, signing_key: bytes) -> Mapping[str, Renewal]:
    """By name, the tokens of the old plan that a growth has replaced by the time of the new one."""
    names = {token.sha256: name for name, token in new.tokens.items()}
    found = {}
    for old_hash in {token.sha256 for token in old.tokens.values()} - names.keys():
        for _, secret in zip(
            range(old.version, new.grown_at), _successors(old_hash, signing_key), strict=False
        ):
            if (renewal := Renewal(old_hash, secret)).new_hash in names:
                found[names[renewal.new_hash]] = renewal
    return found


def _successors(old_hash: str, signing_key: bytes) -> Iterator[str]:
    while True:
        digest = hmac.digest(signing_key, b"next API token " + old_hash.encode(), "sha256")
        secret = urlsafe_b64encode(digest).rstrip(b"=")
        yield secret.decode()
        old_hash = token_hash(secret)
