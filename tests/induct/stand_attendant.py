"""The person whom a blind stand asks which parcel is at its head."""

from tests.induct.fakes import HOME


def stop_of(site):
    return site.nodes[HOME].requests.health(0.0).stand_stop if site.running(HOME) else None


def attend(site, see_the_head):
    """From now on, somebody looks once a second whether the stand has stopped, and says what they see."""
    if stop := stop_of(site):
        site.send(HOME, "name_head", stop.stop, see_the_head())
    site.at(site.now + 1, lambda: attend(site, see_the_head))
