import pytest

from skerry.model.errors import BadInput
from skerry.runtime.drivers.udp_radio import UdpRadio
from tests.runtime.bench import eventually, own_address


@pytest.mark.parametrize("channel", ["239.255.83.75", "127.255.255.255"])
def test_a_frame_reaches_everyone_but_its_sender(channel):
    host, port = own_address()
    sender, *others = (UdpRadio((channel, port), host, 1200, 6000) for _ in range(3))
    sender.send(b"hello")
    assert [eventually(radio.drain, 10) for radio in others] == [[b"hello"], [b"hello"]]
    assert sender.drain() == []
    sender.send(b"no hurry", urgent=False)
    assert [eventually(radio.drain_background, 10) for radio in others] == [[b"no hurry"], [b"no hurry"]]
    assert sender.drain_background() == others[0].drain() == []
    with pytest.raises(ValueError, match="MTU"):
        sender.send(bytes(1201))


def test_an_interface_that_is_not_this_machines_is_named():
    with pytest.raises(BadInput, match=r"192\.0\.2\.77"):
        UdpRadio(("239.255.83.75", own_address()[1]), "192.0.2.77", 1200, 6000)
