"""The operator's folder for a site: what is edited, the signing key, and the files that nodes are given.

site.toml, floor.map    edited by the operator; `skerry plan apply` makes a plan of them
plan.key                signs plans; no node needs it, so it stays here
site.plan               the newest signed plan, which a node needs for its first start
NAME.toml               one node's own settings
NAME.key                one node's own secret, which only its machine needs
api.token               the operator's token for the HTTP API; no node needs it
new-tokens.json         the API tokens that the last growth has made (`token_renewal.py`), for the clients
growth.done             the plan's version at the last growth that was seen to be done (`growth.py`)
never-started           there from `init` until a bundle is packed, or a station is started or heard from here
endpoints.json          for clients: the stations' addresses, the nodes' labels, and a token that may submit
prometheus-targets.json the same stations for Prometheus, whose settings are prometheus.yml and alerts.yml
"""

import json
import os
import re
import secrets
from codecs import BOM_UTF8
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import tomlkit
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry.admin import token_renewal
from skerry.admin.plan_draft import read_draft
from skerry.admin.token_renewal import Renewal
from skerry.admin.uniqueness import check_nothing_is_shared
from skerry.floors.ground import At
from skerry.model.api_tokens import token_hash
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.formats import FORMAT
from skerry.model.node_labels import NO_LABELS, NodeLabels, check_label, could_be_label
from skerry.model.node_names import Kind, NodeId, id_of, name_of, prefix_of
from skerry.runtime.config_files import SiteFile, blaming, read_file, read_keys, read_plan
from skerry.site_plan import Draft, SignedPlan, SitePlan, describe, successor
from skerry.site_plan.link_keys import KEY_BYTES, public_key_of, with_radio_key
from skerry.site_plan.seal import site_of
from skerry.site_plan.succession import draft_of
from skerry.whole_file import write_file

# Found without parsing the file, so that a mistake elsewhere in it can't hold up a revocation.
_EDITED_FROM = re.compile(rb"""(?m)^[ \t]*edited_from[ \t]*=[ \t"']*([0-9A-Za-z]*).*$""")
_RADIO_INTERFACE = re.compile(rb"""(?m)^[ \t]*radio_interface[ \t]*=[ \t]*["']([^"']*)""")
_WORD = re.compile(rb'[^\s"]+')


class SiteFolder:
    """Reads and writes the files above."""

    def __init__(self, path: Path) -> None:
        self.path = path.parent if path.is_file() else path  # SKERRY_SITE may name its endpoints.json
        self.draft_file = self.path / "site.toml"
        self.plan_file = self.path / "site.plan"
        self.key_file = self.path / "plan.key"
        self.endpoints_file = self.path / "endpoints.json"
        self.token_file = self.path / "api.token"
        self.new_tokens_file = self.path / "new-tokens.json"
        self.never_started_file = self.path / "never-started"
        self._growth_file = self.path / "growth.done"

    def plan(self) -> SignedPlan:
        return read_plan(self.plan_file)

    def name_of(self, text: str) -> str:
        """The name of the node with this name or label, which may be one that is not yet applied."""
        labels = self.plan().plan.labels if could_be_label(text) else NO_LABELS
        if could_be_label(text) and self.draft_file.exists():
            text = self._draft_labels().name(text)
        return name_of(labels.node(text))

    def check_label_is_free(self, label: str, name: str) -> None:
        if (other := self._draft_labels().name(check_label(label))) not in (label, name):
            raise BadInput(f"{other} has the label {label}: give it another first")

    def _draft_labels(self) -> NodeLabels:
        tables = read_file(self.draft_file, SiteFile).nodes
        return NodeLabels({name: str(table["label"]) for name, table in tables.items() if "label" in table})

    def next_plan(self, earlier: Sequence[SignedPlan]) -> SitePlan:
        """What `site.toml` and the map ask for, as the successor of these plans."""
        draft = read_draft(self.draft_file)
        with blaming(self.draft_file):
            return successor(draft, [signed.plan for signed in earlier])

    def unapplied_edit(self, signed: SignedPlan) -> str:
        """One way in which `site.toml` or its map differs from this plan, or nothing."""
        try:
            as_if_signed_now = replace(signed.plan, format=FORMAT)
            changes = describe(as_if_signed_now, self.next_plan([signed])) if self.draft_file.exists() else []
        except BadInput as error:
            changes = [str(error)]
        differs = f"{self.draft_file} or its map differs from plan version {signed.version}"
        return f"{differs}: {changes[0]}" if changes else ""

    def edited_from(self) -> str:
        """The `draft_id` of the plan that `site.toml` last agreed with."""
        found = _EDITED_FROM.search(self._draft_bytes())
        return found[1].decode() if found and found[1] else self.plan().plan.draft_id

    def signing_key(self, site: str | None) -> Ed25519PrivateKey:
        key = Ed25519PrivateKey.from_private_bytes(read_keys(self.key_file)[-1])
        if site not in (None, theirs := site_of(key.public_key().public_bytes_raw())):
            raise BadInput(
                f"{self.key_file}: signs for site {theirs}, not for {site}: restore it from a backup"
            )
        return key

    def sign(self, plan: SitePlan, site: str | None) -> SignedPlan:
        check_nothing_is_shared(draft_of(plan))
        key = self.signing_key(site)
        return SignedPlan.sign(with_radio_key(plan, key.private_bytes_raw()), key)

    def with_new_tokens(self, draft: Draft, earlier: Collection[SitePlan]) -> Draft:
        return token_renewal.with_new_tokens(draft, earlier, self.signing_key(None).private_bytes_raw())

    def renewals(self, signed: SignedPlan) -> Mapping[str, Renewal]:
        """The tokens that a growth has replaced since this folder's plan. Only `plan.key` can tell them."""
        if not (signed.plan.grown_at and self.key_file.exists() and self.plan_file.exists()):
            return {}
        key = self.signing_key(None).private_bytes_raw()
        return token_renewal.renewals(self.plan().plan, signed.plan, key)

    def save(self, signed: SignedPlan, edited_from: str = "") -> None:
        """Also brings the addresses in `endpoints.json` up to date, and keeps whatever else that has.

        `site.toml` is marked as agreeing with this plan, unless `edited_from` names an older one.
        """
        self.check_can_save(signed)
        if renewals := self.renewals(signed):  # first, since only the old plan file leads to them
            self._save_tokens(renewals)
        endpoints, line = (
            self._endpoints_for(signed),
            f'edited_from = "{edited_from or signed.plan.draft_id}"',
        )
        text, found = _EDITED_FROM.subn(line.encode(), self._draft_bytes(), count=1)
        write_file(self.plan_file, signed.data)
        if self.draft_file.exists():
            write_file(self.draft_file, text if found else f"{line}\n".encode() + text)
        write_file(self.endpoints_file, endpoints, secret=True)
        write_file(self.path / "prometheus-targets.json", _scrape_targets(endpoints, signed.plan.labels))

    @property
    def may_have_run(self) -> bool:
        return not self.never_started_file.exists()

    def note_that_it_may_have_run(self) -> None:
        with suppress(OSError):  # a folder that can't be written makes no plan either
            self.never_started_file.unlink()

    def has_seen_growth_done(self, plan: SitePlan) -> bool:
        return self._growth_file.is_file() and self._growth_file.read_bytes().strip() == b"%d" % plan.grown_at

    def note_growth_done(self, plan: SitePlan) -> None:
        write_file(self._growth_file, b"%d\n" % plan.grown_at)

    def move_radios(self, new: SitePlan) -> list[Path]:
        """A node's own file names its machine too, as `radio_interface`. Returns the files that changed."""
        old, changed = self.plan().plan, []
        for node in filter(new.has, old.existing(Kind.INDUCT, Kind.ROBOT)):
            was, now = (plan.nodes[node].dock.partition(":")[0] for plan in (old, new))
            if was != now and (path := self.path / f"{name_of(node)}.toml").exists():
                with as_bad_input(f"{path}: can't read it", OSError, briefly=True):
                    text = path.read_bytes()
                if (found := _RADIO_INTERFACE.search(text)) and found[1] == was.encode():
                    write_file(path, text[: found.start(1)] + now.encode() + text[found.end(1) :])
                    changed.append(path)
        return changed

    def check_can_save(self, signed: SignedPlan) -> None:
        """Raises what `save` would, as far as that can be known beforehand."""
        self._endpoints_for(signed), self._draft_bytes()
        if not os.access(self.path, os.W_OK):
            raise BadInput(f"{self.path}: expected a folder that can be written")

    def _save_tokens(self, renewals: Mapping[str, Renewal]) -> None:
        """The operator's own is replaced wherever the folder has it, and each hash in `site.toml`."""
        by_name = {name: renewal.secret for name, renewal in sorted(renewals.items())}
        write_file(self.new_tokens_file, json.dumps(by_name, indent=2).encode(), secret=True)
        successors = {renewal.old_hash: renewal.secret.encode() for renewal in renewals.values()}
        for path in filter(Path.exists, (self.token_file, self.endpoints_file)):
            with as_bad_input(f"{path}: can't read it", OSError, briefly=True):
                text = _WORD.sub(lambda word: successors.get(token_hash(word[0]), word[0]), path.read_bytes())
            write_file(path, text, secret=True)
        if text := self._draft_bytes():
            for renewal in renewals.values():
                text = text.replace(renewal.old_hash.encode(), renewal.new_hash.encode())
            write_file(self.draft_file, text)

    def _draft_bytes(self) -> bytes:
        with as_bad_input(f"{self.draft_file}: can't read it", OSError, briefly=True):
            return self.draft_file.read_bytes().removeprefix(BOM_UTF8) if self.draft_file.exists() else b""

    def urls_for(self, plan: SitePlan) -> dict[str, str]:
        """Each station keeps its scheme. A new one gets https if any has it, so that no token goes bare."""
        _, schemes = self._read_endpoints()
        default = "https" if "https" in schemes.values() else "http"
        addresses = {name_of(node): member.http for node, member in plan.existing(Kind.INDUCT).items()}
        return {name: f"{schemes.get(name, default)}://{address}" for name, address in addresses.items()}

    def _read_endpoints(self) -> tuple[dict[str, Any], dict[str, str]]:
        """All but the stations, and each station's scheme."""
        try:
            endpoints = json.loads(self.endpoints_file.read_bytes())
            urls, endpoints["inducts"] = endpoints["inducts"] | endpoints.pop("mirrors", {}), {}
            return endpoints, {name: url.partition(":")[0].lower() for name, url in urls.items()}
        except (OSError, ValueError, LookupError, TypeError, AttributeError) as error:
            expected = "the file that `skerry init` wrote"
            raise BadInput(f"{self.endpoints_file}: expected {expected}: {error}") from None

    def _endpoints_for(self, signed: SignedPlan) -> bytes:
        endpoints, _ = self._read_endpoints()
        for name, url in self.urls_for(signed.plan).items():
            endpoints.setdefault(f"{prefix_of(id_of(name))}s", {})[name] = url
        labels = {"labels": signed.plan.labels.current, "former_labels": signed.plan.labels.former}
        endpoints = {key: value for key, value in (endpoints | labels).items() if value or key not in labels}
        return json.dumps(endpoints, indent=2).encode()

    def has_key_in_use(self, node: NodeId, plan: SitePlan) -> bool:
        """Whether the node's key file here has the key that the plan lists for it, if the plan lists one."""
        path = self.path / f"{name_of(node)}.key"
        held = map(public_key_of, read_keys(path) if path.exists() else ())
        return not plan.has(node) or plan.nodes[node].public_key in held

    def new_node_key(self, node: NodeId) -> str:
        """Returns its public half. The file keeps the keys that the node may still be running on."""
        path, secret = self.path / f"{name_of(node)}.key", secrets.token_bytes(KEY_BYTES)
        keys = [*(read_keys(path) if path.exists() else ()), secret]
        write_file(path, "".join(f"{key.hex()}\n" for key in keys).encode(), secret=True)
        return public_key_of(secret).hex()

    def write_node_file(
        self, node: NodeId, site: str, host: str, start: At | None, own: Mapping[str, Any] | None = None
    ) -> Path:
        """`start` is where a robot's bench vehicle first stands. `own` has keys that replace the defaults."""
        name, own = name_of(node), dict(own or {})
        keys: dict[str, object] = {"name": name, "site_id": site, "plan": self.plan_file.name}
        keys |= {"key_file": f"{name}.key", "disk": f"state/{name}.db"}
        if prefix_of(node) == "induct":
            keys |= {"belt_memory": f"state/{name}.belt", "radio_interface": host}
        elif prefix_of(node) == "robot":
            keys |= {"deck_memory": f"state/{name}.deck", "radio_interface": host}
            if (vehicle := own.get("vehicle", {})).get("kind", "bench") == "bench":
                own["vehicle"] = {"kind": "bench", "start": start, "speed_m_s": 1.5} | vehicle
        write_toml(path := self.path / f"{name}.toml", keys | own)
        return path


def _scrape_targets(endpoints: bytes, labels: NodeLabels) -> bytes:
    """Prometheus calls a target its `instance`, so each alert names the station and not its address."""
    found = json.loads(endpoints)
    groups = []
    for name, url in (found["inducts"] | found.get("mirrors", {})).items():
        scheme, _, address = url.partition("://")
        groups.append({"targets": [address], "labels": {"instance": labels.both(name), "__scheme__": scheme}})
    return json.dumps(groups, indent=2).encode()


def write_toml(path: Path, document: Mapping[str, object]) -> None:
    write_file(path, tomlkit.dumps(document).encode())
