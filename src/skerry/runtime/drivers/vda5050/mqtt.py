"""Carries a VDA 5050 pilot's messages over MQTT.

Paho's thread connects, and reconnects for ever. It only queues what it hears and wakes the event loop, so
the pilot runs in the robot's own thread. The connection's last will is a `cancelOrder`: if the robot's
process dies, the broker stops its vehicle.
"""

import logging
import sys
from collections import Counter, deque
from collections.abc import Callable
from datetime import UTC, datetime

from msgspec import json
from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from skerry.model.errors import as_bad_input
from skerry.model.floor import Floor
from skerry.model.ports import Disk, NodeContext
from skerry.runtime.config_files import Vda5050, address_of, read_secret
from skerry.runtime.drivers.vda5050.pilot import Body, Pilot, Topic, instant
from skerry.transfer.hardware import Aim, Pose

log = logging.getLogger(__name__)

_KEEP_ALIVE_S = 5
_BACKLOG = 64  # each state replaces the last, so the oldest can go


def connect(context: NodeContext, config: Vda5050, wake: Callable[[], None], memory: Disk) -> "MqttChassis":
    """Builds the driver. `wake` may be called from any thread, and `memory` holds the deck's file."""
    if context.equipment.battery is None:
        why = "site.toml has no [equipment.battery], so this robot never goes to a charger"
        log.warning("battery_unmanaged", extra={"why": why})
    return MqttChassis(context.floor, config, wake, memory)


class MqttChassis:
    """A `Chassis` whose vehicle is reached through an MQTT broker."""

    def __init__(self, floor: Floor, config: Vda5050, wake: Callable[[], None], memory: Disk) -> None:
        self.speed_m_s = config.speed_m_s
        self._config = config
        self._wake = wake
        self._prefix = f"{config.interface or 'uagv'}/v2/{config.manufacturer}/{config.serial_number}/"
        self._pilot = Pilot(floor, config, self._publish, memory)
        self._heard: deque[MQTTMessage | None] = deque(maxlen=_BACKLOG)  # None: the connection was lost
        self._header_ids: Counter[Topic] = Counter()
        self._failure = ""  # of the last attempt to connect

        client_id = f"skerry-{config.manufacturer}-{config.serial_number}"
        self._client = client = Client(CallbackAPIVersion.VERSION2, client_id)
        client.on_connect = lambda _client, _data, _flags, reason, _more: self._on_connect(str(reason))
        client.on_disconnect = lambda *_: self._hear(None)
        client.on_message = lambda _client, _data, message: self._hear(message)
        client.on_pre_connect = lambda *_: self._write_will()
        client.on_connect_fail = lambda *_: self._on_connect_failed(str(sys.exception()))
        if config.username:
            password = read_secret(config.password_file) if config.password_file else None
            client.username_pw_set(config.username, password)
        if config.ca_file:
            with as_bad_input(f"{config.ca_file}: can't read the certificate", OSError):
                client.tls_set(str(config.ca_file))
        client.reconnect_delay_set(1, 2)
        client.connect_async(*address_of(config.broker), keepalive=_KEEP_ALIVE_S)
        client.loop_start()

    def close(self) -> None:
        """Stops the vehicle, since the broker sends no last will after an orderly disconnection."""
        self._publish("instantActions", instant("cancelOrder"))
        self._client.disconnect()
        self._client.loop_stop()

    def on_plan(self, context: NodeContext) -> None:
        self._pilot.on_plan(context.floor)

    def pursue(self, aim: Aim, now: float) -> Pose | None:
        while self._heard:
            if (message := self._heard.popleft()) is None:
                log.warning("broker_lost")
                self._pilot.on_lost()
            else:
                self._pilot.on_message(message.topic.removeprefix(self._prefix), bytes(message.payload), now)
        return self._pilot.pursue(aim, now)

    def _write_will(self) -> None:
        """A new one for each connection, since a vehicle may ignore an action whose id it has seen."""
        topic: Topic = "instantActions"
        self._client.will_set(self._prefix + topic, self._encode(topic, instant("cancelOrder")))

    def _on_connect_failed(self, why: str) -> None:
        if why != self._failure:
            self._failure = why
            log.warning("broker_unreachable", extra={"broker": self._config.broker, "why": why})

    def _on_connect(self, answer: str) -> None:
        self._failure = ""
        log.info("broker_answered", extra={"answer": answer})
        self._client.subscribe([(self._prefix + "state", 0), (self._prefix + "connection", 1)])

    def _hear(self, message: MQTTMessage | None) -> None:
        self._heard.append(message)
        self._wake()

    def _publish(self, topic: Topic, body: Body) -> None:
        if self._client.is_connected():
            self._client.publish(self._prefix + topic, self._encode(topic, body))

    def _encode(self, topic: Topic, body: Body) -> bytes:
        self._header_ids[topic] += 1
        header = {
            "headerId": self._header_ids[topic],
            "timestamp": datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z"),
            "version": self._config.version,
            "manufacturer": self._config.manufacturer,
            "serialNumber": self._config.serial_number,
        }
        return json.encode({**header, **body})
