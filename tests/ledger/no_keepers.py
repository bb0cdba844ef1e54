"""For stories about the other guards against an old disk, which the checkpoints would forestall."""

from skerry.eject.checkpoint_store import CheckpointStore
from skerry.induct.requests.stamp_witness import StampWitness
from skerry.ledger.checkpoints import Checkpoints


def keep_no_checkpoints(patch):
    """As if the eject stations' disks went back with the others, and no client had kept a stamp."""
    patch.setattr(CheckpointStore, "keep", lambda self, owner, checkpoint: checkpoint)
    patch.setattr(StampWitness, "hear", lambda self, stamp: None)


def wait_for_no_keepers(patch) -> None:
    """For stories about the other waits for eject stations, which this one would hide."""
    patch.setattr(Checkpoints, "_knows_no_better", lambda *_: True)
