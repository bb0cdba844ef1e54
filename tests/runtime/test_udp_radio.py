import select

import pytest

from skerry.model.errors import RunFailed
from skerry.model.ports import DIGEST_AT
from skerry.runtime.drivers.udp_radio import UdpRadio
from tests.runtime.bench import eventually, own_address


@pytest.mark.parametrize("channel", ["239.255.83.75", "127.255.255.255"])
def test_a_frame_reaches_everyone_but_its_sender(channel):
    host, port = own_address()
    sender, *others = (UdpRadio((channel, port), host, 1200, 6000) for _ in range(3))
    sender.send(b"hello")
    assert [eventually(radio.drain, 10) for radio in others] == [[b"hello"], [b"hello"]]
    assert sender.drain() == []
    with pytest.raises(ValueError, match="MTU"):
        sender.send(bytes(1201))


@pytest.mark.parametrize("channel", ["239.255.83.75", "127.255.255.255"])
def test_the_kernel_wakes_a_node_only_for_another_digest_and_keeps_every_frame(channel):
    host, port = own_address()
    sender, hearer = (UdpRadio((channel, port), host, 1200, 6000) for _ in range(2))

    def wakes(digest):
        sender.send(frame := bytes(DIGEST_AT) + digest)
        assert select.select([hearer._holding], [], [], 10)[0]
        woken = select.select([hearer, sender], [], [], 0.2)[0]
        assert hearer.drain() == [frame]
        assert sender not in woken and not select.select([hearer], [], [], 0)[0]
        return bool(woken)

    assert wakes(bytes(4))
    hearer.sleep_through(b"\xffabc")
    assert [wakes(digest) for digest in (b"\xffabc", b"\xffabc and more", b"\xffabd", b"\xffab")] == [
        False, False, True, True,
    ]  # fmt: skip
    hearer.sleep_through(b"\xffabd")
    assert wakes(b"\xffabc") and not wakes(b"\xffabd")
    hearer.answer_to(0x0102)
    hearer.sleep_through(b"same")
    assert [wakes(start) for start in (b"same\1\2", b"same\1\3", b"same\1", b"news\1\3")] == [
        True, False, False, True,
    ]  # fmt: skip


def test_the_interface_may_be_given_by_its_host_s_name():
    channel = "239.255.83.75", own_address()[1]
    sender, hearer = (UdpRadio(channel, "localhost", 1200, 6000) for _ in range(2))
    sender.send(b"hello")
    assert eventually(hearer.drain, 10) == [b"hello"]


def test_an_interface_that_is_not_this_machines_is_named():
    """It may be there at the next start, so that is no bad input."""
    with pytest.raises(RunFailed, match=r"192\.0\.2\.77"):
        UdpRadio(("239.255.83.75", own_address()[1]), "192.0.2.77", 1200, 6000)
