"""The VDMA's Layout Interchange Format 1.0, in which vehicles' makers hand over tracks. See docs/lif.md.

document    the file's own objects
selection   those that one type of vehicle may use, as tracks
roles       which of its stations are what
reading     makes a floor of these
writing     turns tracks back into a file
"""

from skerry.floors.lif.reading import LifFile, LifOptions, is_lif
from skerry.floors.lif.roles import Role
from skerry.floors.lif.writing import lif_text

__all__ = ["LifFile", "LifOptions", "Role", "is_lif", "lif_text"]
