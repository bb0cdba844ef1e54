"""Whatever a broker sends, the robot connects again and names the right cause. It leaves in good order."""

import socket
import ssl
import time
from contextlib import closing, suppress
from itertools import count
from unittest.mock import Mock

import pytest

from skerry.model.standing_orders import StandingOrders
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers import deferred_sigterm
from skerry.runtime.drivers.vda5050.mqtt import MqttChassis
from skerry.transfer.hardware import Lift, Pose
from tests.runtime.bench import own_address
from tests.runtime.transfer_site import Memory
from tests.vehicles.test_routes import AISLE

MQTT_3_1_1 = b"\0\4MQTT\4"


def connack(code):
    return bytes([0x20, 2, 0, code])


class Broker:
    def __init__(self, **settings):
        self.address, self.seconds = own_address(), count()
        self.listen()
        config = Vda5050(
            broker="{}:{}".format(*self.address), manufacturer="m", serial_number="s", **settings
        )
        context = Mock(floor=AISLE, headings_deg={}, orders=StandingOrders())
        self.chassis = MqttChassis(context, config, Mock(), Memory())

    def listen(self):
        self.server = socket.create_server(self.address)
        self.server.setblocking(False)

    def close(self):
        self.server.close()
        self.chassis.close()

    def until(self, look):
        give_up_at = time.monotonic() + 30
        while time.monotonic() < give_up_at:
            self.chassis.pursue(None, next(self.seconds))
            with suppress(BlockingIOError):
                if seen := look():
                    return seen
            time.sleep(0.01)
        raise AssertionError("it did not happen")

    def accept(self):
        connection, _ = self.until(self.server.accept)
        connection.settimeout(30)
        assert MQTT_3_1_1 in connection.recv(4096)
        return connection


@pytest.fixture
def broker():
    with closing(Broker()) as broker:
        yield broker


def test_a_broker_that_refuses_the_version_and_then_restarts_is_tried_again(broker):
    """Bug 1161."""
    with broker.accept() as connection:
        broker.server.close()
        connection.sendall(connack(1))
        broker.until(lambda: "refused" in broker.chassis._pilot.unheard_why.why)
    broker.listen()
    broker.accept().close()


@pytest.mark.parametrize(
    "packet", [b"\x30\x01\0", b"\x30\x04\0\2\xff\xfe", b"\x90\x01\0", b"\x90\x03\0\1\x55", connack(99)]
)
def test_so_is_one_that_sends_nonsense(broker, packet):
    with broker.accept() as connection:
        connection.sendall(connack(0) + packet)
        connection.shutdown(socket.SHUT_WR)
        broker.accept().close()


@pytest.mark.parametrize(("code", "fault"), [(2, "broker"), (3, "broker"), (4, "login"), (5, "login")])
def test_only_a_refusal_of_the_user_is_called_one(broker, caplog, code, fault):
    """Bug 1202."""
    with broker.accept() as connection:
        connection.sendall(connack(code))
        named = broker.until(lambda: [one for one in caplog.records if "doesn't answer" not in one.why])
    assert named[0].fault == fault


@pytest.mark.parametrize("action", ["pick", "drop"])
def test_sigterm_lets_a_lift_finish_and_no_other_begin(broker, monkeypatch, action):
    """Bugs 1370 and 1518."""
    fresh = {"_is_stopping": False, "_deferred_until": 0.0, "_tidy_s": 0.0, "_tidy_until": 0.0}
    fakes = {"signal": (signal := Mock(SIGTERM=15)), "os": Mock(), "time": Mock(monotonic=lambda: 100.0)}
    for name, value in (fresh | fakes).items():
        monkeypatch.setattr(deferred_sigterm, name, value)
    chassis, pursue = broker.chassis, Mock(side_effect=[Pose(0, False), Pose(0, True)])
    chassis._context.handling_s = 3.0
    monkeypatch.setattr(chassis._pilot, "pursue", pursue)
    for has_ended in (False, True):
        chassis.pursue(Lift("1", action, 0, "induct-0"), 0.0)
        deferred_sigterm._terminate(0, None)
        assert signal.raise_signal.called == has_ended
    assert chassis.pursue(Lift("2", action, 0, "induct-0"), 0.0) is None


@pytest.mark.parametrize("settings", [{}, {"ca_file": "ca.pem"}])
def test_a_broker_that_says_nothing_is_no_fault_of_tls(monkeypatch, settings):
    """Bug 1742."""
    monkeypatch.setattr(ssl.SSLContext, "load_verify_locations", lambda *_, **__: None)
    monkeypatch.setattr("skerry.runtime.drivers.vda5050.mqtt._KEEP_ALIVE_S", 1)
    with closing(Broker(**settings)) as broker:
        pilot = broker.chassis._pilot
        broker.until(lambda: "doesn't answer" not in pilot.unheard_why.why)
        assert pilot.unheard_why.fault == "broker"
