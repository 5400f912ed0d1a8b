#!/usr/bin/env python3
"""Fails if a layer of src includes a header of a layer that src/CMakeLists.txt does not link it to.

The compiler cannot tell, because all layers share one include directory.
"""

import re
import sys
from pathlib import Path


def read_dependencies(cmake_file: Path) -> dict[str, set[str]]:
    """Returns the layers that each layer may include. The file lists the lowest layer first."""
    dependencies: dict[str, set[str]] = {}
    for layer, libraries in re.findall(r"add_layer\((\w+)([^)]*)\)", cmake_file.read_text()):
        linked_layers = re.findall(r"rollfs_(\w+)", libraries)
        dependencies[layer] = {layer}.union(*(dependencies[name] for name in linked_layers))
    return dependencies


def main() -> None:
    source_directory = Path(__file__).resolve().parent.parent / "src"
    errors = [
        f"error: {path} includes from {included_layer}, which {layer} does not link"
        for layer, allowed_layers in read_dependencies(source_directory / "CMakeLists.txt").items()
        for path in sorted((source_directory / layer).iterdir())
        for included_layer in re.findall(r'^#include "([^/"]+)/', path.read_text(), re.MULTILINE)
        if included_layer not in allowed_layers
    ]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
