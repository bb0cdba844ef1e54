"""Small plans for tests."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.floors.floor import parse_floor
from skerry.model.node_names import id_of
from skerry.site_plan import Draft, Member, RadioSettings, Settings, SignedPlan, successor
from skerry.site_plan.signed_plan import Layout

KEY, OTHER_KEY = (Ed25519PrivateKey.from_private_bytes(bytes([n] * 32)) for n in (1, 2))
SETTINGS = Settings(radio=RadioSettings(channel="air:1", mtu=256), handling_s=1.0, strategy="auction")
NODES = {"induct-0": 0, "eject-0": 8, "eject-1": 17, "robot-0": None, "robot-1": None}


def signed(*earlier: SignedPlan, key=KEY, rows=("E.......S", "........."), **changes) -> SignedPlan:
    """Each change gives a node's cell, as in `eject_2=4`; False removes it."""
    floor = parse_floor(f"type octile\nheight {len(rows)}\nwidth {len(rows[0])}\nmap\n" + "\n".join(rows))
    cells = NODES | {name.replace("_", "-"): cell for name, cell in changes.items()}
    nodes = {id_of(name): Member(dock=f"{name}:1", cell=at) for name, at in cells.items() if at is not False}
    draft = Draft(Layout.of(floor), nodes, SETTINGS)
    return SignedPlan.sign(successor(draft, [plan.plan for plan in earlier]), key)


FIRST = signed()
