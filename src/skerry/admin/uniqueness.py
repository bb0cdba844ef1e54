"""What no two parts of a site may share: an address, a cell, a label, a key or a token.

`SiteFolder.sign` keeps this rule for every command. Others check it earlier, to say where the mistake is.
"""

from skerry.model.errors import BadInput
from skerry.model.node_names import name_of
from skerry.site_plan import Draft


def check_nothing_is_shared(draft: Draft) -> None:
    owners: dict[tuple[str, object], str] = {("cell", cell): "a charger" for cell in draft.layout.chargers}
    for node, member in draft.nodes.items():
        claims = [("UDP address", member.dock), ("UDP address", member.wire), ("TCP address", member.http)]
        claims.append(("label", member.label.lower()))
        for claim in (*claims, ("cell", member.cell), ("public_key", member.public_key)):
            if claim in owners:
                what = f"the {claim[0]} {claim[1]}" if claim in claims else f"the same {claim[0]}"
                raise BadInput(f"nodes: {owners[claim]} and {name_of(node)} both have {what}")
            if claim[1] not in ("", None):
                owners[claim] = name_of(node)
    names: dict[str, str] = {}
    for name, token in draft.tokens.items():
        if (other := names.setdefault(token.sha256, name)) != name:
            raise BadInput(f"tokens.{name}: it is the same token as {other}: use `skerry token add`")
