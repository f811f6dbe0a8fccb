"""Lists what differs between two of the files of replies that upgrade.py writes."""

import collections
import json
import re
import sys
from pathlib import Path

a, b = (json.loads(Path(f).read_text()) for f in sys.argv[1:3])
seen = collections.defaultdict(list)


def d(x, y, p, top):
    if isinstance(x, dict) and isinstance(y, dict):
        for k in {*x, *y}:
            d(x.get(k, "<absent>"), y.get(k, "<absent>"), p + "." + k, top)
    elif isinstance(x, list) and isinstance(y, list) and len(x) == len(y):
        for i, j in zip(x, y, strict=False):
            d(i, j, p + "[]", top)
    elif x != y:
        seen[p].append((top, x, y))


for k in a:
    st = a[k][1].get("state", "") if isinstance(a[k][1], dict) else ""
    if len(sys.argv) > 3 and st not in ("done", "cancelled"):
        continue
    d(a[k], b[k], re.split("[/]", k)[0] + ":" + str(st), k)
print(
    len(a),
    "replies",
    collections.Counter(
        (k.split("/")[0], v[1].get("state") if isinstance(v[1], dict) else "") for k, v in a.items()
    ),
)
for p, v in sorted(seen.items()):
    print(p, len(v), v[0][0], str(v[0][1])[:200], "=>", str(v[0][2])[:200])
