"""The operator's commands on a site's folder. The stations are their own plan exchanges, with their own keys,
on a wire that is a function call. So a stranger can be put on it."""

import itertools
import json
import shutil
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock, patch

import pytest
import tomlkit
from click.testing import CliRunner
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from skerry.admin import wire_client
from skerry.admin.locations import Location
from skerry.admin.new_site import write_site
from skerry.admin.site_folder import SiteFolder
from skerry.cli import skerry
from skerry.cli.plan_change import _could_allow_what_was_revoked
from skerry.model.errors import BadInput, RunFailed
from skerry.model.node_names import Kind, id_of, name_of
from skerry.model.ports import Datagram
from skerry.runtime.config_files import read_keys
from skerry.site_plan import LabelledDisk, NodeKeyring, PlanAcceptor, PlanExchange, transfer
from skerry.site_plan.challenge import Challenger, respond
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.signed_plan import digest_of
from tests.runtime.bench import MAP
from tests.site_plan.test_labelled_disk import Table


class Station:
    def __init__(self, folder, node, peers, secrets=None):
        """With `secrets` it is a stranger, who runs the same code and has all but the station's key."""
        self.folder, self.node, self.peers, self.secrets = folder, node, peers, secrets
        keyring = self.install(folder.plan())
        self.exchange = PlanExchange(node, self.signed, keyring, Mock(), Random(node), self.install)
        self.acceptor = PlanAcceptor(node, LabelledDisk(Table(), self.signed.site, node), self, Random(node))
        if node < Kind.EJECT:
            self.exchange.use_acceptor(self.acceptor)

    def install(self, signed):
        self.signed, plan = signed, signed.plan
        secrets = read_keys(self.folder.path / f"{name_of(self.node)}.key")
        self.keyring = NodeKeyring(self.node, secrets, plan)
        if self.secrets:
            self.keyring._secret = X25519PrivateKey.from_private_bytes(self.secrets)
        return self.keyring

    def hear(self, data, reply):
        datagram = Datagram(data)
        datagram.reply = reply
        self.exchange.on_unauthentic(datagram)
        self.exchange.adopt(None)

    def send(self, to, data):
        self.peers[to].hear(data, lambda answer: self.hear(answer, partial(self.send, to)))


class Site:
    """It also stands in for the command's socket and clock."""

    def __init__(self, path, floor=MAP, inducts=3, ejects=1, robots=2):
        write_site(floor, path, robots, inducts, ejects, [Location("127.0.0.1")], itertools.count(7400))
        (path / "state").mkdir()
        (path / "state/induct-0.db").touch()  # the site has run
        self.folder, self.stations, self.inbox, self.now = SiteFolder(path), {}, [], 0.0
        self.members = self.folder.plan().plan.existing(Kind.INDUCT, Kind.EJECT)
        self.start()

    def start(self, secrets=None):
        self.stations.update({n: Station(self.folder, n, self.stations, secrets) for n in self.members})
        for station in self.stations.values():
            station.exchange.step(0.0, [])

    def run(self, *words, folder=None):
        """The exit status, as `main` gives it, and what was printed."""
        done = CliRunner().invoke(skerry, [*words, "--site", str(folder or self.folder.path)])
        status = {BadInput: 2, RunFailed: 3}.get(type(done.exception), done.exit_code)
        return status, f"{done.output}{done.exception}"

    def revoke(self):
        return self.run("keys", "revoke", "robot-1", "--yes", "--accept", "stranded:robot-1")

    def versions(self):
        return {station.signed.version for station in self.stations.values()}

    def edit(self, name, old, new):
        text = (self.folder.path / name).read_text()
        assert old in text
        (self.folder.path / name).write_text(text.replace(old, new, 1))

    def sendto(self, data, address):
        for node, member in self.members.items():
            if member.wire.endswith(f":{address[1]}"):
                self.stations[node].hear(data, lambda answer: self.inbox.append((answer, address)))

    def recvfrom(self, _):
        if not self.inbox:
            self.now += 1
            raise TimeoutError
        return self.inbox.pop(0)


@pytest.fixture
def site(tmp_path, monkeypatch):
    return wire_up(Site(tmp_path / "site"), monkeypatch)


def wire_up(site, monkeypatch):
    sock = Mock(sendto=site.sendto, recvfrom=site.recvfrom, __exit__=Mock(return_value=False))
    sock.__enter__ = Mock(return_value=sock)
    monkeypatch.setattr(wire_client, "socket", Mock(socket=Mock(return_value=sock)))
    monkeypatch.setattr(wire_client, "time", SimpleNamespace(monotonic=lambda: site.now))
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange._find_task", lambda *_: "")
    return site


STRANGER = bytes(range(32))


def test_a_stranger_who_answers_for_the_stations_can_t_have_a_revocation_reported(site):
    site.start(STRANGER)
    status, said = site.revoke()
    assert (status, "no station answers" in said, site.folder.plan().version) == (1, True, 1)
    assert "induct-0: no authentic answer" in site.run("plan", "status")[1]


@pytest.mark.parametrize(("step", "ending"), [("agree", 1), ("spread", 3)])
def test_nor_can_one_who_takes_over_halfway(site, monkeypatch, step, ending):
    real = getattr(Rollout, step)

    def taken_over(*arguments):
        for station in site.stations.values():
            station.secrets = STRANGER
            station.keyring._secret = X25519PrivateKey.from_private_bytes(STRANGER)
        return real(*arguments)

    monkeypatch.setattr(Rollout, step, taken_over)
    assert site.revoke()[0] == ending


def test_an_answer_counts_only_for_its_own_station_request_and_step(site):
    rollout, station = Rollout(site.folder.plan()), site.stations[id_of("induct-0")]
    (question,) = next(rollout.survey()).datagrams[station.node]
    challenger = Challenger(rollout, b"now")
    challenge = transfer.decode(challenger.challenge(question))
    earlier = transfer.decode(Challenger(rollout, b"earlier").challenge(question))
    own, others = (
        transfer.encode(transfer.stamp_of(station.signed, id_of(name), is_reply=True))
        for name in ("induct-0", "induct-1")
    )
    recorded = transfer.decode(respond(station.keyring, earlier, own))
    for forged in (
        own,
        transfer.encode(recorded),
        transfer.encode(replace(recorded, public_key=challenge.public_key)),
        respond(station.keyring, replace(challenge, request=b"a stranger's"), own),
        respond(station.keyring, replace(challenge, public_key=b"no key"), own),
        respond(station.keyring, challenge, others),
    ):
        challenger.answer(forged, print)
    assert not rollout.stamps
    challenger.answer(respond(station.keyring, challenge, own), print)
    assert rollout.answering() == {station.node}


def test_a_restarted_station_does_not_catch_up_on_a_stranger_s_votes(site):
    strangers = {node: Station(site.folder, node, {}, STRANGER) for node in site.members}
    restarted = Station(site.folder, id_of("induct-0"), strangers)
    restarted.exchange.step(0.0, [])
    assert restarted.acceptor.catching_up(restarted.signed)
    restarted.peers = site.stations
    restarted.exchange.step(1.0, [])
    assert not restarted.acceptor.catching_up(restarted.signed)


def test_an_old_copy_of_the_folder_believes_a_station_whose_key_has_changed(site, tmp_path):
    old = shutil.copytree(site.folder.path, tmp_path / "old")
    assert site.run("keys", "new", "induct-0")[0] == 0
    assert site.run("plan", "apply", "--yes", "--accept=stop:induct-0")[0] == 0
    assert "induct-0: version 2" in site.run("plan", "status", folder=old)[1]
    assert (site.run("keys", "rotate", folder=old)[0], site.versions()) == (0, {3})


@pytest.mark.parametrize("typo", ["handling_secs =", "handling_s", "nodes = 1\nhandling_s ="])
def test_no_mistake_in_the_draft_holds_up_a_revocation(site, typo):
    site.edit("site.toml", "handling_s =", typo)
    assert (site.revoke()[0], site.versions()) == (0, {2})
    site.edit("site.toml", typo, "handling_s =")
    assert "add robot-1" not in site.run("plan", "diff")[1]


def test_nor_does_a_draft_that_is_gone(site):
    site.folder.draft_file.unlink()
    assert (site.revoke()[0], site.versions(), site.folder.draft_file.exists()) == (0, {2}, False)


@pytest.mark.parametrize("secure", ["induct-0", "induct-2"])
def test_a_change_of_plan_keeps_each_station_s_scheme_and_a_new_one_gets_https(site, secure):
    def addresses():
        return json.loads(site.folder.endpoints_file.read_text())["inducts"]

    site.edit("endpoints.json", f'"{secure}": "http:', f'"{secure}": "https:')
    before = addresses()
    assert (site.run("keys", "rotate")[0], addresses()) == (0, before)
    assert site.run("plan", "add", "induct", "--at", "1", "1")[0] == 0
    site.folder.save(site.folder.sign(site.folder.next_plan([site.folder.plan()]), None))
    assert addresses()["induct-3"].startswith("https:")


def test_every_pull_keeps_the_edits_that_it_overwrites(site):
    for name in ("first", "second"):
        assert site.run("token", "add", name, "--role", "read")[0] == site.run("plan", "pull")[0] == 0
    kept = "".join(path.read_text() for path in site.folder.path.glob("site.toml.before-*"))
    assert "tokens.first" in kept and "tokens.second" in kept


def test_a_new_key_file_lacks_the_key_in_use_only_if_the_operator_says_so(site):
    (site.folder.path / "induct-1.key").unlink()
    assert site.run("keys", "new", "induct-1")[0] == 2
    assert not (site.folder.path / "induct-1.key").exists()
    status, said = site.run("keys", "new", "induct-1", "--without-old-key")
    assert (status, "add the lines" in said) == (0, True)
    assert site.run("keys", "new", "induct-1")[0] == 2


def test_a_bad_file_is_found_before_the_vote_so_no_later_command_enacts_the_plan(site):
    assert site.run("plan", "close", "eject-0")[0] == 0
    site.edit("endpoints.json", "}", ",}")
    assert site.run("plan", "apply", "--yes")[0] == 2
    site.edit("endpoints.json", ",}", "}")
    assert (site.revoke()[0], site.versions()) == (0, {2})


@pytest.mark.parametrize("error", [BadInput("can't write it"), KeyboardInterrupt()])
def test_a_failure_after_the_vote_is_unknown(site, monkeypatch, error):
    monkeypatch.setattr(SiteFolder, "save", Mock(side_effect=error))
    assert site.run("keys", "rotate")[0] == 3


@pytest.mark.parametrize("voter", ["robot-1", "eject-0"])
def test_only_an_induct_station_s_key_can_vote(site, monkeypatch, voter):
    """The stolen key says that it has accepted the last plan's ballot, which anybody can fetch."""
    assert site.run("keys", "rotate")[0] == 0
    old_ballot = site.stations[id_of("induct-0")].acceptor._disk.ballots[1]
    keyring = NodeKeyring(id_of(voter), read_keys(site.folder.path / f"{voter}.key"), site.folder.plan().plan)

    def overheard(data, address):
        challenge, answer = transfer.decode(data), None
        match transfer.decode(challenge.request):
            case transfer.RequestVote(digest, number):
                answer = transfer.Vote(id_of(voter), digest, digest_of(old_ballot), 1, number, b"")
            case transfer.FetchPiece() as fetch if fetch.digest == digest_of(old_ballot):
                answer = transfer.cut(old_ballot, fetch)
        if answer:
            site.inbox.append((respond(keyring, challenge, transfer.encode(answer)), address))
        site.sendto(data, address)

    monkeypatch.setattr(wire_client.socket.socket(), "sendto", overheard)
    assert site.revoke()[0] == 0


@pytest.mark.parametrize("silent", ["induct-2", "eject-0"])
def test_a_token_s_revocation_is_not_done_while_a_station_could_believe_the_old_plan(site, silent):
    """The induct station may be running behind a cut. The eject station would be a witness for that plan."""
    draft = site.folder.draft_file
    site.run("token", "add", "former", "--role", "read")
    assert site.run("plan", "apply", "--yes")[0] == 0
    document = tomlkit.parse(draft.read_text())
    del document["tokens"]["former"]
    draft.write_text(tomlkit.dumps(document))
    station = site.stations[id_of(silent)]
    station.hear = lambda *_: None
    for _ in range(2):
        status, said = site.run("plan", "apply", "--yes")
        assert (status, f"may work until {silent} " in said) == (3, True)
    del station.hear
    assert site.run("plan", "apply", "--yes")[0] == 0


def test_a_revocation_is_not_done_while_most_of_an_earlier_plan_s_eject_stations_lack_it(site):
    """The others may come back with empty disks, and a restored induct station then goes by these."""
    site.run("plan", "add", "eject", "--at", "1", "1")
    wires = {int(member.wire.partition(":")[2]) for member in site.members.values()}
    sock = wire_client.socket.socket()
    with patch.object(sock, "sendto", lambda data, to: to[1] in wires and site.sendto(data, to)):
        assert site.run("plan", "apply", "--yes")[0] == 0
        assert site.revoke()[0] == 0
    plan = site.folder.plan().plan
    assert [_could_allow_what_was_revoked(plan, [name]) for name in ("eject-0", "eject-1")] == [
        ["eject-0"],
        [],
    ]


@pytest.mark.parametrize(("silent", "ending"), [("eject-0", 3), ("eject-1", 0)])
def test_and_the_command_says_so(site, silent, ending):
    """Either is only half of today's eject stations, but the first was all of the earlier plan's."""
    site.run("plan", "add", "eject", "--at", "1", "1")
    site.folder.save(site.folder.sign(site.folder.next_plan([site.folder.plan()]), None))
    site.members = site.folder.plan().plan.existing(Kind.INDUCT, Kind.EJECT)
    site.start()
    station = site.stations[id_of(silent)]
    station.hear = lambda *_: None
    status, said = site.revoke()
    assert (status, f"may work until {silent} " in said) == (ending, ending == 3)
    del station.hear
    assert (site.run("plan", "apply", "--yes")[0], site.versions()) == (0, {3})


def test_a_robot_s_revocation_is_not_done_while_an_induct_station_could_load_it(site):
    station = site.stations[id_of("induct-2")]
    station.hear = lambda *_: None
    status, said = site.revoke()
    assert (status, "may work until induct-2 " in said, site.folder.plan().version) == (3, True, 2)
    del station.hear
    assert (site.revoke()[0], site.versions()) == (0, {3})


def test_a_token_s_role_is_not_lowered_while_an_induct_station_could_grant_the_old_one(site):
    site.run("token", "add", "former", "--role", "submit")
    assert site.run("plan", "apply", "--yes")[0] == 0
    site.edit("site.toml", 'role = "submit"', 'role = "read"')
    site.stations[id_of("induct-2")].hear = lambda *_: None
    assert site.run("plan", "apply", "--yes")[0] == 3


def lower_a_role(site):
    site.edit("site.toml", 'role = "submit"', 'role = "read"')


TAKING_RIGHTS = {
    "a lower role": lower_a_role,
    "a removed robot": lambda site: site.run("plan", "remove", "robot-1"),
    "a node's new key": lambda site: site.run("keys", "new", "robot-1"),
}


@pytest.mark.parametrize("change", TAKING_RIGHTS)
def test_no_command_is_done_while_an_induct_station_could_grant_what_a_plan_has_taken(site, change):
    apply = partial(site.run, "plan", "apply", "--yes", "--accept=stranded:robot-1")
    site.run("token", "add", "former", "--role", "submit")
    assert apply()[0] == 0
    station = site.stations[id_of("induct-2")]
    station.hear = lambda *_: None
    TAKING_RIGHTS[change](site)
    statuses = [apply()[0], apply()[0], site.run("keys", "rotate")[0]]
    site.run("plan", "close", "eject-0")
    assert [*statuses, apply()[0]] == [3, 3, 3, 3]
    del station.hear
    assert apply()[0] == 0


def test_a_station_that_is_added_after_a_revocation_is_not_waited_for(site, monkeypatch):
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange.follow_growth", Mock())  # that does wait for it
    assert site.revoke()[0] == 0
    site.run("plan", "add", "induct", "--at", "1", "1")
    assert [site.run("plan", "apply", "--yes")[0] for _ in range(2)] == [0, 0]


def test_a_stopped_site_whose_disks_are_elsewhere_is_not_taken_for_one_that_never_started(site, monkeypatch):
    monkeypatch.setattr("skerry.admin.new_site.bind_udp", Mock())
    (site.folder.path / "state/induct-0.db").unlink()
    for station in site.stations.values():
        station.hear = lambda *_: None
    site.run("token", "add", "former", "--role", "submit")
    assert site.run("plan", "apply", "--yes")[0] == 0
    site.edit("site.toml", 'role = "submit"', 'role = "read"')
    status, said = site.run("plan", "apply", "--yes")
    assert (status, "--accept never-started" in said, site.folder.plan().version) == (1, True, 2)
    assert [site.run("plan", "apply", "--yes", "--accept", "site-stopped")[0] for _ in range(2)] == [3, 3]
    site.edit("site.toml", "[nodes.induct-2]", "[nodes.induct-3]")  # its key stays in the plan
    assert site.run("plan", "apply", "--yes", "--accept", "site-stopped")[0] == 1
    site.edit("site.toml", "[nodes.induct-3]", "[nodes.induct-2]")
    site.run("plan", "remove", "induct-2")
    statuses = [
        site.run("plan", "apply", "--yes", "--accept", one)[0] for one in ("site-stopped", "never-started")
    ]
    assert statuses == [1, 0]


def test_an_old_copy_of_the_folder_makes_no_key_file_that_lacks_the_key_in_use(site, tmp_path):
    old = shutil.copytree(site.folder.path, tmp_path / "old")
    assert site.run("keys", "new", "eject-0")[0] == site.run("plan", "apply", "--yes")[0] == 0
    status, said = site.run("keys", "new", "eject-0", folder=old)
    assert (status, "lacks the key" in said) == (2, True)
    shutil.copy(site.folder.path / "eject-0.key", old)
    assert site.run("keys", "new", "eject-0", folder=old)[0] == 0


def test_nor_does_it_say_to_replace_the_machines_file_while_no_station_answers(site, tmp_path):
    """Bug 562."""
    old = shutil.copytree(site.folder.path, tmp_path / "old")
    assert "Next: copy" in site.run("keys", "new", "eject-0")[1]
    assert site.run("plan", "apply", "--yes")[0] == 0
    site.stations.update(dict.fromkeys(site.stations, Mock()))
    status, said = site.run("keys", "new", "eject-0", folder=old)
    assert (status, "Next: add the lines" in said) == (0, True)


@pytest.mark.parametrize("goes_on", [False, True])
def test_two_commands_that_make_one_edit_in_other_bytes_sign_one_plan(site, tmp_path, monkeypatch, goes_on):
    other, agree = shutil.copytree(site.folder.path, tmp_path / "other"), Rollout.agree
    for folder, lines in ((site.folder.path, "{0}{1}"), (other, "{1}{0}")):
        text = (folder / "site.toml").read_text()
        edit = lines.format("grace_s = 15\n", "overdue_s = 8\n")
        (folder / "site.toml").write_text(text.replace("[induct]\n", f"[induct]\n{edit}"))

    def after_the_other(*arguments):
        monkeypatch.setattr(Rollout, "agree", agree)
        assert site.run("plan", "apply", "--yes", folder=other)[0] == 0
        if goes_on:
            assert site.run("plan", "close", "eject-0", folder=other)[0] == 0
            assert site.run("plan", "apply", "--yes", folder=other)[0] == 0
        return agree(*arguments)

    monkeypatch.setattr(Rollout, "agree", after_the_other)
    assert site.run("plan", "apply", "--yes")[0] == 0
    assert site.folder.plan().data == SiteFolder(other).plan().data
    assert ("would undo somebody's change" in site.run("plan", "diff")[1]) == goes_on
