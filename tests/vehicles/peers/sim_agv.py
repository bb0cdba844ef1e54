"""Usage: sim_agv.py HOST PORT CHECKOUT. Starts one vehicle of gpue/vda5050-sim, without its web server."""

import asyncio
import sys


async def main(host, port, checkout):
    sys.path.insert(0, f"{checkout}/src")
    from vda5050_sim import agv, config, fleet, logbuffer, transport

    settings = config.Settings(transport="mqtt", mqtt_host=host, mqtt_port=int(port))
    vehicles = fleet.Fleet(
        settings, await transport.build_transport_factory(settings), logbuffer.LogBuffer(100)
    )
    start = {"initial_x": 2.0, "initial_y": -1.0}
    await vehicles.start(
        [agv.RobotConfig("agv-1", "spot", "virtual", ["pick", "drop"], max_speed=4.0, **start)]
    )
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
