"""Usage: sdk_agv.py HOST PORT. The vehicle of vda5050-sdk, with the wheels and lift that it lacks."""

import asyncio
import sys

from vda5050 import VehicleClient, VehicleConfig
from vda5050.client.agv.executor import OrderExecutor
from vda5050.model.state import Load

TICK_S, STEP_M = 0.05, 0.2


class Body(OrderExecutor):
    async def visit_node(self, node):
        publisher, goal = self._publisher, complex(node.node_position.x, node.node_position.y)
        while (at := complex(publisher.agv_position.x, publisher.agv_position.y)) != goal:
            await asyncio.sleep(TICK_S)
            at = goal if abs(goal - at) <= STEP_M else at + (goal - at) * STEP_M / abs(goal - at)
            publisher.update_position(x=at.real, y=at.imag, theta=0.0, map_id="hall")
        publisher.update_position(x=at.real, y=at.imag, theta=node.node_position.theta or 0.0, map_id="hall")

    async def run_action(self, action, **where):
        await super().run_action(action, **where)
        self._publisher.set_loads([Load()] * (action.action_type == "pick"))


async def main(host, port):
    names = {"manufacturer": "virtual", "serial_number": "agv-1"}
    config = VehicleConfig(broker_url=f"mqtt://{host}:{port}", validate_messages=True, **names)
    async with VehicleClient(config) as vehicle:
        running = []

        def stop():
            while running:
                running.pop().cancel()

        @vehicle.on_order
        def drive(order):
            stop()
            running.append(asyncio.create_task(Body(vehicle.publisher, action_delay=0.5).run(order)))

        @vehicle.on_instant_actions
        def brake(message):
            if any(action.action_type == "cancelOrder" for action in message.actions):
                stop()

        vehicle.update_position(x=2.0, y=-1.0, theta=0.0, map_id="hall")
        vehicle.set_loads([])
        await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
