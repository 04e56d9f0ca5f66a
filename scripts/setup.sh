#!/bin/sh
# Usage: setup.sh VENV REQUIREMENTS. Makes VENV hold the pinned packages and this checkout.
# It removes nothing from an existing environment.
set -eu
venv=$1
requirements=$2

stamp="$venv/.installed-$(basename "$requirements" .txt)"
board=src/lockstep/board
wanted=$( (pwd && cat pyproject.toml "$requirements" $board/*.pyx $board/*.pxi $board/*.h \
    src/lockstep/apps/lammps/image/*.c src/lockstep/worker/gang/*/*.[ch]) | sha256sum)
if [ -x "$venv/bin/lockstep" ] && ls $board/native.*.so >/dev/null 2>&1 && [ "$(cat "$stamp" 2>/dev/null)" = "$wanted" ]; then
    # Under PYTHONDONTWRITEBYTECODE, every process would compile each edited module again.
    "$venv/bin/python" -m compileall -qq src || true
    exit 0
fi

if [ ! -x "$venv/bin/pip" ]; then
    for python in ${PYTHON:-python3 python3.13 python3.12 python3.11} ""; do
        if [ -z "$python" ]; then
            echo "Lockstep needs Python 3.11 or later. Name one: make PYTHON=/path/to/python" >&2
            exit 1
        fi
        "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null && break
    done
    "$python" -m venv "$venv"
fi

headers=$("$venv/bin/python" -c 'import sysconfig; print(sysconfig.get_path("include"))')
compiler=${CC:-$("$venv/bin/python" -c 'import sysconfig; print(sysconfig.get_config_var("CC"))')}
if ! command -v "${compiler%% *}" >/dev/null || [ ! -f "$headers/Python.h" ]; then
    echo "Lockstep compiles a few modules, which need ${compiler%% *} and $headers/Python.h." >&2
    echo "On Debian or Ubuntu: apt install gcc python3-dev. For another compiler, set CC." >&2
    exit 1
fi

# pip, because it follows the site's settings for mirrors and certificates.
echo "Installing $requirements into $venv"
pip="$venv/bin/python -m pip --disable-pip-version-check install --quiet --no-deps"
rm -f $board/native.c
$pip --editable . &
building=$!
$pip --no-compile --require-hashes --requirement "$requirements" || { wait; exit 1; }
wait $building
# One process for each core, where pip would compile on one. Some packages ship broken examples.
"$venv/bin/python" -m compileall -qq -j 0 "$venv/lib" src >/dev/null 2>&1 || true
echo "$wanted" >"$stamp"
