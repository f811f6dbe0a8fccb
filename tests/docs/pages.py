"""Finds the manual's examples."""

import re
from pathlib import Path

RULES = Path(__file__).parents[2] / "examples" / "prometheus" / "alerts.yml"


ROOT = Path(__file__).parents[2]


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)
