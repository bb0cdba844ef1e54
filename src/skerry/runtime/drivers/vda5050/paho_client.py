"""Paho's client, which says when its thread ends. Some answers of a broker make that thread raise."""

from collections.abc import Callable

from paho.mqtt import client as paho
from paho.mqtt.enums import MQTTErrorCode


class Client(paho.Client):
    on_ended: Callable[[Exception | None], None]

    def loop_forever(self, timeout: float = 1.0, retry_first_connection: bool = False) -> MQTTErrorCode:
        try:
            result = super().loop_forever(timeout, retry_first_connection)
        except Exception as error:
            if connection := self.socket():
                connection.close()
            self.on_ended(error)
            return MQTTErrorCode.MQTT_ERR_UNKNOWN
        self.on_ended(None)
        return result
