"""An operator writes a station off while no robot moves."""

from skerry.model.tasks import StatusCode
from skerry_testbed.checker import judge
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of


@known_issue(3520, "a station that goes on in a new volume lists its parcels anew")
def test_the_views_of_the_other_stations_parcels_stay_the_same():
    site = SimSite(fleet_setup_of(["E...E.E.......", "....S........."], "radio.fade_share = 0", [(12, 1)]))
    site.run(3)
    site.simulation.inject(FaultSpec(kind="freeze", for_s=100), [])
    site.save("p")
    site.crash(HOME + 1)
    site.run(20)
    answers = []
    site.simulation.hosts[HOME].call(
        lambda node, now: node.requests.retire(HOME + 1, now, answers.append, accept_loss=True)
    )
    site.run(20)
    assert [answer.code for answer in answers] == [StatusCode.OK]
    broken = [found for found in judge(site.simulation.writer.history()).violations if found.promise == 3]
    expect(not broken, broken)
