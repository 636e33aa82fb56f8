"""Prints the MB of the distinct stored files in some folders, by kind.

Files that await clean-up count too, so compare the sum with the catalog's.
"""

import collections
import sys
from pathlib import Path

KINDS = {
    1: "text",
    2: "regions",
    3: "marks",
    4: "directories",
    5: "suffixes",
    20: "spellings",
    30: "local-plain",
    31: "local-variants",
}

files = {file.name: file for folder in sys.argv[1:] for file in Path(folder).iterdir()}
sizes = collections.Counter()
for file in files.values():
    with file.open("rb") as stream:
        sizes[KINDS.get(stream.read(9)[8], "other")] += file.stat().st_size / 1e6
print(f"On disk {sizes.total():.0f}:", *(f"{kind} {mb:.0f}" for kind, mb in sizes.most_common()))
