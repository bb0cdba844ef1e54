import pytest

from skerry.model.errors import BadInput
from skerry.model.node_labels import NodeLabels

LABELS = NodeLabels({"eject-1": "CH-YORK-01"})


@pytest.mark.parametrize(
    ("text", "shown"),
    [
        ("eject-1 is full, eject-10 too", "CH-YORK-01 (eject-1) is full, eject-10 too"),
        ("wait for eject-1.", "wait for CH-YORK-01 (eject-1)."),
        *(
            (text, text)
            for text in ("`skerry drain eject-1`", "--eject eject-1", "eject-1.toml", "off:eject-1")
        ),
    ],
)
def test_a_message_shows_labels_but_not_in_what_is_to_be_typed(text, shown):
    assert LABELS.in_text(text) == LABELS.in_text(shown) == shown


def test_a_misspelt_label_is_never_guessed():
    with pytest.raises(BadInput, match="Did you mean CH-YORK-01"):
        LABELS.node("CH-YORK-1")
