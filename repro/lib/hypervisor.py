"""Stands in for a hypervisor that stops a paused guest's clocks. Needs gcc: a preloaded library leaves the pause out."""

import os
import struct
import subprocess

from lib import PORT, SCRATCH

LOOK_UP = """
#include <string.h>
/* The node looks the function up in the C library itself. */
void *dlsym(void *in, const char *name) {
    static void *(*real)(void *, const char *);
    if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
    return in != RTLD_NEXT && !strcmp(name, "clock_gettime") ? (void *) clock_gettime : real(in, name);
}"""
SLEPT = f"{SCRATCH}/slept-{PORT}"


def environment(wall_clock_too: bool) -> dict[str, str]:
    """For the nodes that are to be guests."""
    clocks = ["MONOTONIC", "BOOTTIME"] + ["REALTIME"] * wall_clock_too
    stopped = " || ".join(f"clock == CLOCK_{clock}" for clock in clocks)
    with open(os.path.dirname(os.path.abspath(__file__)) + "/../../acceptance/src/test/resources/suspend.c") as f:
        source = f.read().replace("if (clock == CLOCK_MONOTONIC)", f"if ({stopped})") + LOOK_UP
    library = f"{SCRATCH}/stopped-{PORT}.so"
    command = ["gcc", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-o", library, "-xc", "-", "-ldl"]
    subprocess.run(command, check=True, input=source.encode())
    with open(SLEPT, "wb") as slept:
        slept.write(bytes(8))
    return {"LD_PRELOAD": library, "SUSPENDED": SLEPT}


def hide(seconds: float) -> None:
    """Call it while the guests are paused, and have been for at least that long."""
    with open(SLEPT, "r+b") as slept:
        slept.write(struct.pack("q", int(seconds * 10**9)))
