"""For stories about the other guards against an old disk, which the checkpoints would forestall."""

from skerry.eject.checkpoint_store import CheckpointStore
from skerry.induct.requests.stamp_witness import StampWitness


def keep_no_checkpoints(patch):
    """As if the eject stations' disks went back with the others, and no client had kept a stamp."""
    patch.setattr(CheckpointStore, "keep", lambda self, owner, checkpoint: checkpoint)
    patch.setattr(StampWitness, "hear", lambda self, stamp: None)
