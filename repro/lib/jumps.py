"""Nodes whose monotonic clocks can be made to jump forward, each by itself. Needs gcc: a preloaded library moves the clock."""

import os
import struct
import subprocess

from lib import PORT, PRODUCT, SCRATCH
from lib.hypervisor import LOOK_UP

OWN_KNOB = r"""
#include <stdio.h>
#include <string.h>
static const char *own_knob(void) {
    static char line[65536], path[4096];
    FILE *f = fopen("/proc/self/cmdline", "r");
    char *name = memmem(line, fread(line, 1, sizeof line, f), "--name=n", 8);
    fclose(f);
    sprintf(path, "%s.%c", getenv("SUSPENDED"), name ? name[8] : '9');
    return path;
}
"""
KNOB = f"{SCRATCH}/jump-{PORT}"


def set_ahead(node: int, seconds: float) -> None:
    knob = os.open(f"{KNOB}.{node}", os.O_RDWR | os.O_CREAT)
    os.pwrite(knob, struct.pack("q", int(-seconds * 10**9)), 0)
    os.close(knob)


def prepare(clocks: tuple[str, ...] = ("MONOTONIC", "BOOTTIME")) -> None:
    """Call it after any Links is made, and before the Cluster, which may have nine nodes."""
    with open(f"{PRODUCT}/acceptance/src/test/resources/suspend.c") as f:
        source = f.read().replace('getenv("SUSPENDED")', "own_knob()")
    source = source.replace("#include <time.h>", "#include <time.h>" + OWN_KNOB)
    moved = " || ".join(f"clock == CLOCK_{clock}" for clock in clocks)
    source = source.replace("clock == CLOCK_MONOTONIC", moved) + LOOK_UP
    command = ["gcc", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-o", f"{KNOB}.so", "-xc", "-", "-ldl"]
    subprocess.run(command, input=source.encode(), check=True)
    for node in range(10):
        set_ahead(node, 0)
    os.environ.update(LD_PRELOAD=f"{os.environ.get('LD_PRELOAD', '')} {KNOB}.so", SUSPENDED=KNOB)
