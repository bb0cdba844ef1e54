"""Mirrors and zones in a site's folder and its plans. No node runs."""

import json

import pytest
from click.testing import CliRunner

from skerry.admin.locations import Location, dealt, mirrors_for
from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.cli import skerry
from skerry.model.errors import BadInput
from skerry.model.node_names import IDS, id_of, name_of
from skerry.runtime.config_files import read_keys
from skerry.site_plan import NodeKeyring, describe
from tests.runtime.bench import MAP


def run(*words):
    done = CliRunner().invoke(skerry, list(map(str, words)))
    return f"{done.output}{done.exception or ''}"


def init(path, inducts, *hosts):
    return run(
        "init",
        MAP,
        "--out",
        path,
        "--inducts",
        inducts,
        "--accept=plain-http",
        *(f"--host={host}" for host in hosts),
    )


def sign(folder):
    folder.save(folder.sign(folder.next_plan([folder.plan()]), None))
    return folder.plan().plan


@pytest.fixture
def hub(tmp_path):
    """Two belts and four mirrors, in three zones."""
    said = init(tmp_path, 2, *(f"10.0.0.{number}={zone}" for number, zone in enumerate("aabbcc")))
    assert "up to mirror-3" in said and "would stop only its own belts" in said and "gives up" not in said
    return SiteFolder(tmp_path)


@pytest.mark.parametrize(
    ("belts", "zones", "mirrors"),
    [
        (1, "-", ""),
        (1, "---", "--"),
        (4, "-" * 9, "--"),
        (6, "-" * 9, ""),
        (2, "aaaaabbbccc", "bcbc"),
        (6, "aaabbbccc", "cc"),
    ],
)
def test_a_new_site_gets_the_mirrors_that_it_needs_and_has_hosts_for(belts, zones, mirrors):
    computers = [Location(str(number), zone.strip("-")) for number, zone in enumerate(zones)]
    located = dealt(IDS["induct"][:belts], computers)
    added = mirrors_for(located, computers).values()
    assert "".join(location.zone or "-" for location in added) == mirrors
    assert len({*added, *located.values()}) == belts + len(mirrors)


def test_one_belt_is_a_single_copy_only_without_a_host_for_a_mirror(tmp_path):
    assert "single-copy" in init(tmp_path, 1, "10.0.0.1")
    assert "gives up: one mirror only" in init(tmp_path, 1, "10.0.0.1", "10.0.0.2")


@pytest.mark.parametrize("hosts", [("a=x", "b"), ("a=x", "a=y"), ("a=",), ("a=x y",)])
def test_hosts_with_unclear_zones_are_refused_before_anything_is_written(tmp_path, hosts):
    assert "expected" in init(tmp_path, 2, *hosts) and not list(tmp_path.iterdir())


def test_a_program_that_submits_at_each_of_the_endpoints_inducts_meets_no_mirror(hub):
    endpoints = json.loads(hub.endpoints_file.read_text())
    assert (list(endpoints["inducts"]), len(endpoints["mirrors"])) == (["induct-0", "induct-1"], 4)


def test_a_mirror_s_key_opens_only_the_wire(hub):
    keyring = NodeKeyring(id_of("mirror-0"), read_keys(hub.path / "mirror-0.key"), hub.plan().plan)
    assert keyring.key_for("wire", id_of("induct-0")) and keyring.key_for("wire", id_of("eject-0"))
    assert not keyring.radio_key() and keyring.key_for("dock", id_of("robot-0")) is None


def test_a_plan_that_is_pulled_has_the_same_mirrors_and_zones(hub):
    write_draft(hub, signed := hub.plan())
    assert describe(signed.plan, hub.next_plan([signed])) == []


@pytest.mark.parametrize(
    ("words", "refusal"),
    [
        ("add mirror", "expected --host"),
        ("add mirror --host 10.0.0.9 --at 1 1", "no --at"),
        ("add mirror --host 10.0.0.9", "expected --zone: a, b, c or a new one"),
        ("add induct", "expected --at"),
        ("add robot --at 1 1 --zone a", "not for robots"),
        ("zone a robot-0", "expected a station"),
        ("zone a mirror-9", "has no mirror-9"),
    ],
)
def test_a_bad_edit_changes_nothing(hub, words, refusal):
    before = hub.draft_file.read_bytes()
    assert refusal in run("plan", *words.split(), "--site", hub.path)
    assert hub.draft_file.read_bytes() == before


def test_a_host_is_in_one_zone_and_a_site_keeps_a_belt(hub):
    run("plan", "add", "mirror", "--host", "10.0.0.2", "--site", hub.path)
    assert sign(hub).zones()[id_of("mirror-4")] == "b"
    run("plan", "zone", "c", "mirror-4", "--site", hub.path)
    with pytest.raises(BadInput, match="so expected"):
        sign(hub)
    for name in ("mirror-4", "induct-0", "induct-1"):
        run("plan", "remove", name, "--site", hub.path)
    with pytest.raises(BadInput, match="has no inducts"):
        sign(hub)


def test_new_zones_count_as_new_hosts_so_that_every_ledger_forms_a_generation(hub):
    first = hub.plan().plan
    run("plan", "zone", "d", "induct-1", "--site", hub.path)
    second = sign(hub)
    assert (describe(first, second), second.hosts_since) == (["put induct-1 in zone d"], second.version)


def test_the_plan_remembers_which_belts_and_mirrors_came_later(tmp_path):
    init(tmp_path, 2)
    for words in ("mirror --host b", "induct --at 1 1", "mirror --host c"):
        assert "Added" in run("plan", "add", *words.split(), "--site", tmp_path)
        plan = sign(SiteFolder(tmp_path))
    in_turn = ["induct-0", "induct-1", "mirror-0", "induct-2", "mirror-1"]
    for count, name in enumerate(in_turn[1:], 2):
        assert set(map(name_of, plan.inducts_as_old_as(id_of(name)))) == set(in_turn[:count])
