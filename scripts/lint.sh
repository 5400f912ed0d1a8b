#!/usr/bin/env bash
# Checks the format and the static analysis of every C++ file, shell script and Python script.
# Usage: lint.sh BUILD_DIRECTORY JOB_COUNT
set -euo pipefail
cd "$(dirname "$0")/.."

readonly build_directory=$1 job_count=$2

shellcheck .ci/run scripts/*.sh scripts/*/*.sh packaging/sbin/* examples/*/*.sh tests/scenarios/*.sh

# Debian 12 has no ruff.
if ! command -v ruff >/dev/null || ! command -v mypy >/dev/null; then
  [[ -x build/python-tools/bin/ruff ]] ||
    micromamba create --quiet --yes --prefix "$PWD/build/python-tools" --channel conda-forge ruff mypy
  PATH=$PWD/build/python-tools/bin:$PATH
fi
ruff check --no-cache --line-length 100 --select E,F,W,B,I,N,ANN scripts tests
ruff format --no-cache --line-length 100 --diff scripts tests
mypy --strict --cache-dir /dev/null scripts/*.py

scripts/check-layers.py

# All layers share one namespace, and the linker silently merges the inline members of two types
# that have the same name.
duplicate_types=$(grep -rhoP --include='*.h' \
  '^(struct|class|enum class) (\[\[\w+\]\] )?\K\w+(?=( final)? [:{])' src | sort | uniq -d)
if [[ -n $duplicate_types ]]; then
  echo "error: several headers in src define these types: ${duplicate_types//$'\n'/, }" >&2
  exit 1
fi

find src tests \( -name '*.cpp' -o -name '*.h' \) -print0 |
  xargs -0 clang-format-19 --dry-run --Werror
# The filter removes the count of suppressed warnings in system headers.
find src tests -name '*.cpp' -print0 |
  xargs -0 -n 1 -P "$job_count" clang-tidy-19 --quiet -p "$build_directory" 2>&1 |
  sed -E '/^[0-9]+ warnings? generated\.$/d'
echo "lint passed"
