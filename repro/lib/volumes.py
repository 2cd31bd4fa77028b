"""Rolls a Lab's volumes back in place, as a hypervisor does. Nothing on such a disk shows that it is old."""

from lib.promise_lab import Lab, sh


def snapshot(lab: Lab, *nodes: int) -> None:
    """Of one instant, on all these nodes."""
    disks = [f"{lab.mem}/disk{n}" for n in nodes]
    for step in "fsfreeze -f {0}", "cp --sparse=always {0}.img {0}.then", "fsfreeze -u {0}":
        for disk in disks:
            sh(step.format(disk))


def roll_back(lab: Lab, *nodes: int) -> None:
    """The nodes lose power, and are left stopped."""
    lab.power_off(*nodes)
    for n in nodes:
        sh("umount {0} && mv {0}.then {0}.img".format(f"{lab.mem}/disk{n}"))
        lab.mount(n)
