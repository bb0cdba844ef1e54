"""For stories about the other guards against an old disk, which the checkpoints would forestall."""

from skerry.eject.checkpoint_store import CheckpointStore


def keep_no_checkpoints(patch):
    """As if the eject stations' disks went back with the others."""
    patch.setattr(CheckpointStore, "keep", lambda self, owner, checkpoint: checkpoint)
