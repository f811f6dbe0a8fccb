"""A mapping file that no person would write gets a quick refusal."""

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.questions import load_answers

PARTS = ".".join("a" * 90)


@pytest.mark.parametrize(
    "text",
    [".".join("a" * 3000) + " = 1", "a = " + "[" * 5000, f"{PARTS} = {{ " * 20 + "a = 1" + " }" * 20],
    ids=["dotted", "lists", "tables"],
)
def test_a_deep_key_or_value_is_refused(tmp_path, text):
    (path := tmp_path / "fleet.mapping.toml").write_text(text)
    with pytest.raises(InputError, match=r"fleet\.mapping\.toml: .*(parts|nested too deeply)"):
        load_answers(path)
