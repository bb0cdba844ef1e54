"""Carries a VDA 5050 pilot's messages over MQTT.

Paho's thread connects, and reconnects for ever. It only queues what it hears and wakes the event loop, so
the pilot runs in the robot's own thread. The connection's last will is a `cancelOrder`: if the robot's
process dies, the broker stops its vehicle. If Paho's thread ends, a new client takes its place.
"""

import logging
import math
import ssl
import sys
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime

from msgspec import json
from paho.mqtt.client import MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from skerry.floors.layout import layout_of
from skerry.floors.waypoints import node_at
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.orders import Order
from skerry.model.ports import Disk, NodeContext, VehicleRoute
from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.scanner import Scanner
from skerry.model.vehicle_faults import VehicleFault
from skerry.runtime.config_files import Vda5050, address_of, read_secret
from skerry.runtime.drivers import deferred_sigterm
from skerry.runtime.drivers.vda5050.diagnosis import Finding
from skerry.runtime.drivers.vda5050.paho_client import Client
from skerry.runtime.drivers.vda5050.pilot import Pilot
from skerry.runtime.drivers.vda5050.writer import Body, Topic
from skerry.transfer.hardware import Aim, Lift, Pose

log = logging.getLogger(__name__)

_KEEP_ALIVE_S = 5
_LIFT_SPARE_S = 5.0
_RENEW_S = 2.0
_OF_THE_LOGIN = ("Bad user name or password", "Not authorized")
_BACKLOG = 256  # if a state is lost, that costs time or leaves a lift in doubt
_ANY_VEHICLE = "+/+/+/+/connection"
_OTHERS_NAMED = 8
_CLOSED = "it has closed the connection: it has stopped, or another robot has this serial_number"
_CLOSED_AT_ONCE = "it closed the connection without an answer, as one does that expects TLS"


def connect(
    context: NodeContext, config: Vda5050, wake: Callable[[], None], memory: Disk, *, may_move: bool = True
) -> "MqttChassis":
    """Builds the driver. `wake` may be called from any thread, and `memory` holds the deck's file."""
    if not (config.map_id or node_at(context.floor, context.floor.inducts[0]).map_id):
        raise BadInput("missing required field `map_id`, since the floor names no map")
    if context.equipment.battery is None:
        why = "site.toml has no [equipment.battery], so this robot never goes to a charger"
        log.warning("battery_unmanaged", extra={"why": why})
    if (planned := context.positions_of(context.me)) != (named := len(config.load_positions) or 1):
        why = f"site.toml gives this robot {planned} and its own file names {named}, so it uses the fewer"
        log.warning("load_positions_differ", extra={"why": why})
    return MqttChassis(context, config, wake, memory, may_move=may_move)


class MqttChassis:
    """A `Chassis` whose vehicle is reached through an MQTT broker."""

    def __init__(
        self,
        context: NodeContext,
        config: Vda5050,
        wake: Callable[[], None],
        memory: Disk,
        *,
        may_move: bool = True,
    ) -> None:
        self._config = config
        self._wake = wake
        self._context = context
        self._is_lifting = False
        major = config.version.partition(".")[0]
        interface = config.interface or ("uagv" if major == "2" else "vda5050")
        self._prefix = f"{interface}/v{major}/{config.manufacturer}/{config.serial_number}/"
        self._pilot = Pilot(context.floor, config, self._publish, memory, may_move=may_move)
        self._pilot.on_lost(self._finding(VehicleFault.BROKER, "it doesn't answer"))
        self.on_plan(context)
        # A finding is why there is no connection, and None says that there is one again.
        self._heard: deque[MQTTMessage | Finding | None] = deque(maxlen=_BACKLOG)
        self._header_ids: Counter[Topic] = Counter()
        self._answer: ReasonCode | None = None  # the broker's, on this connection
        self._will_form = self._pilot.form_of_a_cancel
        self._has_heard_it = False
        self._others: set[str] | None = None  # the broker's other vehicles, once they are looked for
        self._has_ended = False  # the client's thread
        self._renewed_at = -math.inf
        password_file = config.password_file if config.username else None
        self._password = read_secret(password_file) if password_file else None
        with as_bad_input(f"{config.ca_file}: can't read the certificate", OSError):
            self._tls = ssl.create_default_context(cafile=config.ca_file) if config.ca_file else None
        self._connect()

    @property
    def speed_m_s(self) -> float:
        return self._pilot.speed_m_s

    def fault(self) -> VehicleFault | None:
        return self._pilot.fault()

    def close(self) -> None:
        """Stops the vehicle, since the broker sends no last will after an orderly disconnection."""
        self._publish("instantActions", self._pilot.cancellation())
        self._put_off_a_stop(is_lifting=False)
        self._disconnect()

    def on_plan(self, context: NodeContext) -> None:
        floor, equipment, headings_rad = context.floor, context.equipment, {}
        for station in filter(floor.has, context.headings_deg):
            bay = layout_of(floor, equipment).bays[station] if equipment.is_solid else None
            for berth in bay.berths if bay else (floor.cell_of(station),):
                headings_rad[berth] = math.radians(context.headings_deg[station])
        self._pilot.on_plan(floor, headings_rad)
        if isinstance(equipment.scanner, Scanner) and equipment.is_solid:
            self._pilot.keep_to(SafeSpeeds.of(equipment))

    def pursue(self, aim: Aim, now: float) -> Pose | None:
        self._pass_on(now)
        is_lift = isinstance(aim, Lift)
        if is_lift and deferred_sigterm.is_stopping() and not self._is_lifting:
            return None  # it is left to the next start
        pose = self._pilot.pursue(aim, now)
        self._put_off_a_stop(is_lifting=is_lift and not (pose and pose.done))
        return pose

    def follow(self, route: VehicleRoute, now: float) -> Pose | None:
        self._pass_on(now)
        self._put_off_a_stop(is_lifting=False)
        return self._pilot.follow(route, now)

    def release(self, order: Order, aim: Aim, now: float) -> Pose | None:
        self._pass_on(now)
        self._put_off_a_stop(is_lifting=False)
        return self._pilot.release(order, aim, now)

    def _put_off_a_stop(self, *, is_lifting: bool) -> None:
        """The last will cancels a lift, and only a load sensor could then tell what came of it."""
        if is_lifting and not self._is_lifting:
            deferred_sigterm.tidy_first(self._context.handling_s + _LIFT_SPARE_S)
        elif self._is_lifting and not is_lifting:
            deferred_sigterm.tidy_first(0.0)
            deferred_sigterm.has_tidied()
        self._is_lifting = is_lifting

    def _pass_on(self, now: float) -> None:
        orders = self._context.orders
        self._pilot.keep_out_of(orders.paused_cells, fleet_is_paused=orders.fleet_is_paused)
        while self._heard:
            heard = self._heard.popleft()
            if heard is None:
                log.info("broker_answered")
                self._pilot.on_connected()
            elif isinstance(heard, Finding):
                if heard.why.endswith(_CLOSED):
                    log.warning("broker_lost")
                self._pilot.on_lost(heard)
            else:
                self._on_message(heard, now)
        if self._has_ended and now >= self._renewed_at + _RENEW_S:
            self._renewed_at = now
            self._connect()
        if self._others is None and not self._has_heard_it and self.fault() is VehicleFault.SILENT:
            self._others = set()
            self._client.subscribe(_ANY_VEHICLE)

    def _on_message(self, message: MQTTMessage, now: float) -> None:
        if message.topic.startswith(self._prefix):
            self._has_heard_it, topic = True, message.topic.removeprefix(self._prefix)
            if not (
                topic == "state" and message.retain
            ):  # a state that the broker has kept may be of any age
                self._pilot.on_message(topic, bytes(message.payload), now)
            if topic == "factsheet" and self._will_form != self._pilot.form_of_a_cancel:
                self._will_form = self._pilot.form_of_a_cancel
                self._disconnect()  # only a new connection can have another last will
                self._connect()
        elif (
            self._others is not None
            and message.topic not in self._others
            and len(self._others) < _OTHERS_NAMED
        ):
            self._others.add(message.topic)
            log.warning("other_vehicle_heard", extra={"topic": message.topic, "expected": self._prefix})

    def _connect(self) -> None:
        config, self._has_ended = self._config, False
        client_id = f"skerry-{config.manufacturer}-{config.serial_number}"
        self._client = client = Client(CallbackAPIVersion.VERSION2, client_id)
        client.on_pre_connect = lambda *_: self._write_will()
        client.on_connect_fail = lambda *_: self._on_connect_failed(sys.exception())
        client.on_connect = lambda _client, _data, _flags, answer, _more: self._on_answer(answer)
        client.on_subscribe = lambda _client, _data, _id, answers, _more: self._on_subscribed(answers)
        client.on_disconnect = lambda _client, _data, _flags, why, _more: self._on_closed(why)
        client.on_message = lambda _client, _data, message: self._on_published(message)
        client.on_ended = self._on_ended
        if config.username:
            client.username_pw_set(config.username, self._password)
        if self._tls:
            client.tls_set_context(self._tls)
        client.reconnect_delay_set(1, 2)
        self._client.connect_async(*address_of(self._config.broker), keepalive=_KEEP_ALIVE_S)
        self._client.loop_start()

    def _disconnect(self) -> None:
        self._client.disconnect()
        self._client.loop_stop()

    def _publish(self, topic: Topic, body: Body) -> None:
        if self._client.is_connected() and not self._has_ended:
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

    def _finding(self, fault: VehicleFault, why: object) -> Finding:
        return Finding(fault, f"the broker at {self._config.broker}: {why}")

    # The rest runs in Paho's thread.

    def _write_will(self) -> None:
        """A new one for each connection, since a vehicle may ignore an action whose id it has seen."""
        topic: Topic = "instantActions"
        self._answer, self._will_form = None, self._pilot.form_of_a_cancel
        self._client.will_set(self._prefix + topic, self._encode(topic, self._pilot.cancellation()))

    def _on_connect_failed(self, error: BaseException | None) -> None:
        is_tls = self._config.ca_file is not None and isinstance(error, ssl.SSLError | ConnectionResetError)
        self._hear(
            self._finding(VehicleFault.TLS if is_tls else VehicleFault.BROKER, "TLS: " * is_tls + str(error))
        )

    def _on_answer(self, answer: ReasonCode) -> None:
        self._answer = answer
        if answer.is_failure:
            fault = VehicleFault.LOGIN if str(answer) in _OF_THE_LOGIN else VehicleFault.BROKER
            self._hear(self._finding(fault, answer))
            self._client.loop_stop()  # it may have fallen back to MQTT 3.1, and would keep to that
        else:
            self._hear(None)
            topics = {"factsheet": 0, "connection": 1, "state": 0}
            self._client.subscribe([(self._prefix + topic, qos) for topic, qos in topics.items()])

    def _on_subscribed(self, answers: list[ReasonCode]) -> None:
        if len(answers) > 1 and answers[-1].is_failure:
            self._hear(
                self._finding(VehicleFault.LOGIN, f"it doesn't let this user read {self._prefix}state")
            )

    def _on_closed(self, why: ReasonCode) -> None:
        if not why.is_failure:
            return
        if why == "Keep alive timeout":
            self._hear(self._finding(VehicleFault.BROKER, f"it has said nothing for {_KEEP_ALIVE_S} s"))
        elif self._answer is None and not self._config.ca_file:
            self._hear(self._finding(VehicleFault.TLS, _CLOSED_AT_ONCE))
        elif self._answer is None or not self._answer.is_failure:
            self._hear(self._finding(VehicleFault.BROKER, _CLOSED))

    def _on_published(self, message: MQTTMessage) -> None:
        with suppress(UnicodeDecodeError):
            if message.topic:
                self._hear(message)

    def _on_ended(self, error: Exception | None) -> None:
        self._has_ended = True
        if error:
            self._hear(self._finding(VehicleFault.BROKER, repr(error)))

    def _hear(self, heard: MQTTMessage | Finding | None) -> None:
        self._heard.append(heard)
        self._wake()
