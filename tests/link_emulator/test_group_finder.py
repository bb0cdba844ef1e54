import socket
from concurrent.futures import ThreadPoolExecutor

from skerry_testbed.link_emulator.group_finder import GroupFinder, find_groups
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.radio_links import Links
from skerry_testbed.world.scenario import read_scenario, shipped_scenarios


def test_it_gives_the_groups_of_the_whole_floor_and_ends_with_its_world_server():
    scenario = read_scenario(shipped_scenarios()["peak"], 1)
    fleet_setup = FleetSetup(scenario, scenario.read_floor())
    links, (ours, theirs) = Links(fleet_setup), socket.socketpair()
    with ThreadPoolExecutor(1) as thread:
        ended, finder = thread.submit(find_groups, fleet_setup, theirs), GroupFinder(ours)
        found = [finder.groups(links.layout(t)).tolist() for t in (0.0, 7.0)]
        del finder
        ended.result()
    assert found == [links.at(t).groups().tolist() for t in (0.0, 7.0)]
    assert found[0] != found[1]
