#!/usr/bin/env python3
"""Fails if a layer of src includes a header of a layer that src/CMakeLists.txt does not allow.

The compiler cannot tell, because all layers share one include directory.
"""

import re
import sys
from pathlib import Path


def read_dependencies(cmake_file: Path) -> dict[Path, set[Path]]:
    """Returns the layers that each layer may include. The file lists the lowest layer first."""
    dependencies: dict[Path, set[Path]] = {}
    for name, arguments in re.findall(r"add_layer\(([\w/]+)([^)]*)\)", cmake_file.read_text()):
        linked_names = re.findall(r"rollfs_(\w+)", arguments)
        allowed_layers: set[Path] = set().union(
            *(allowed for layer, allowed in dependencies.items() if layer.name in linked_names)
        )
        sublayer_names = re.search(r"\bLAYERS([a-z_\s]*)", arguments)
        for sublayer_name in sublayer_names[1].split() if sublayer_names else []:
            allowed_layers = allowed_layers | {Path(name, sublayer_name)}
            dependencies[Path(name, sublayer_name)] = allowed_layers
        dependencies[Path(name)] = allowed_layers | {Path(name)}
    return dependencies


def main() -> None:
    source_directory = Path(__file__).resolve().parent.parent / "src"
    dependencies = read_dependencies(source_directory / "CMakeLists.txt")

    def find_layer(path: Path) -> Path:
        return next(parent for parent in path.parents if parent in dependencies)

    errors = []
    for path in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cpp")]):
        layer = find_layer(path.relative_to(source_directory))
        for header in re.findall(r'^#include "([^"]+)"', path.read_text(), re.MULTILINE):
            if find_layer(Path(header)) not in dependencies[layer]:
                errors.append(f"error: {path} includes {header}, which is not below layer {layer}")
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
