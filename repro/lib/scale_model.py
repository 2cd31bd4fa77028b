"""Harborline's nodes at a tenth of their real size, for the scripts that need data that is large against the heap.

Each of two nodes has 25 million orders in 30 shards, and half of 6 million suppliers and 2 million buyers. It has 1,500 MB of heap and
1,000 MB of native memory. A real node has ten times those rows, about 13.2 GB and 9.9 GB. The nodes are the product's own.
The data and the mix come from `cutline bench`, with one class put before its jars: a copy of `Profile` in which `full` is a tenth as large.

It needs 8 cores, 8 GB of memory and 5 GB of disk. Loading takes about three minutes. If LOADED names a folder, the loaded cluster is
copied there and taken from there the next time. That needs the same SCRATCH and PORT.
"""

import glob
import json
import os
import re
import shutil
import subprocess
import threading
import time
from typing import Any, Self

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end

SCALE, MB = 10, 1 << 20
OPTIONS = "-Dcutline.memory=70% -Dcutline.off_heap_memory=1000mb -Dcutline.cores=4 -XX:ActiveProcessorCount=4"
JAVA = (
    subprocess.run(
        ["bash", "-c", f'. "{PRODUCT}/bin/jdk.sh"; find_jdk; echo "$JAVA_HOME"'], capture_output=True, text=True
    ).stdout.strip()
    + "/bin"
)
JARS = f"{PRODUCT}/build/{open(f'{PRODUCT}/build/harness.last').read().strip()}/*"
TENTH = f'"full", 8_333_333L / {SCALE} * orderShards, orderShards, 60_000_000 / {SCALE}, 64, 20_000_000 / {SCALE}, 8'
LAYOUT = ("--order-shards", 60, "--replicas", 0, "--groups", "orders=12,suppliers=4,buyers=4")


class Model(Cluster):
    """Another model may give its own arguments of `Profile` for `full`, and its own options for creating the indices."""

    def __init__(
        self,
        heap: str = "1500m",
        opts: str = "",
        nodes: int = 2,
        profile: str = TENTH,
        layout: tuple[Any, ...] = LAYOUT,
    ) -> None:
        super().__init__(nodes, heap, f"{OPTIONS} {opts}")
        self.profile, self.layout = profile, layout
        self.classes = f"{SCRATCH}/tenth-{PORT}"
        self.tools: list[Any] = []

    def __enter__(self) -> Self:
        self.shrink_the_profile()
        kept = os.environ.get("LOADED")
        if kept and os.path.isdir(kept):
            shutil.rmtree(self.dir, ignore_errors=True)
            subprocess.run(["cp", "-a", kept, self.dir], check=True)
            listed = json.load(open(f"{self.dir}/cluster.json"))
            listed["heap"] = self.args[self.args.index("--heap") + 1]
            json.dump(listed, open(f"{self.dir}/cluster.json", "w"))
            self.cmd("start")
        else:
            super().__enter__()
            try:
                self.fill(kept)
            except BaseException:
                self.__exit__()
                raise
        self.green()
        say("the data is loaded")
        return self

    def __exit__(self, *_: object) -> None:
        for tool in self.tools:
            tool.kill()
        super().__exit__()
        for folder in (self.classes, f"{self.dir}/bench"):
            shutil.rmtree(folder, ignore_errors=True)

    def shrink_the_profile(self) -> None:
        source = open(glob.glob(f"{PRODUCT}/harness/src/main/**/workload/Profile.java", recursive=True)[0]).read()
        small, changes = re.subn(
            r'"full", 8_333_333L \* orderShards, orderShards, 60_000_000, 64, 20_000_000, 8',
            self.profile,
            source,
        )
        if changes != 1:
            end("could not stage: Profile.full has changed", 2)
        os.makedirs(self.classes, exist_ok=True)
        open(f"{self.classes}/Profile.java", "w").write(small)
        subprocess.run(
            [
                f"{JAVA}/javac",
                "-proc:none",
                "-parameters",
                "-cp",
                JARS,
                "-d",
                self.classes,
                f"{self.classes}/Profile.java",
            ],
            check=True,
        )

    def bench(self, *args: Any) -> Any:
        self.tools.append(
            subprocess.Popen(
                [
                    f"{JAVA}/java",
                    "--enable-native-access=ALL-UNNAMED",
                    "-Xmx2g",
                    "-XX:+UseParallelGC",
                    "-cp",
                    f"{self.classes}:{JARS}",
                    "io.cutline.harness.Main",
                    "bench",
                    *map(str, args),
                ],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
        )
        return self.tools[-1]

    def finish(self, tool: subprocess.Popen[str], seconds: float) -> Any:
        """What it has printed by its end, or after so many seconds."""
        try:
            return tool.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            tool.kill()
            return tool.communicate()[0]

    def run(self, *args: Any) -> Any:
        return self.bench("--cluster", self.dir, "--json", f"{self.dir}/bench.json", *args)

    def fill(self, kept: str | None) -> None:
        self.finish(self.run("--profile", "full", "--create-only", "--seed", 7, *self.layout), 120)
        fills = [
            self.bench(
                "fill", "--records", f"{self.dir}/bench", "--node", n["name"], "--http", n["http"], "--sql", n["sql"]
            )
            for n in self.nodes
        ]
        for tool in fills:
            printed = self.finish(tool, 900)
            if tool.returncode:
                end(f"could not stage: the load failed: {printed[-300:]}", 2)
        time.sleep(45)  # for the merges
        self.cmd("stop")
        if kept:
            subprocess.run(["cp", "-a", self.dir, kept], check=True)
        self.cmd("start")

    def used(self, n: int) -> Any:
        uses = ("columns", "off_heap_columns", "projections", "segments", "queries")
        return f"n{n}: " + ", ".join(
            f"{use} {(self.metric(n, 'cutline_memory_bytes{use=' + json.dumps(use)) or 0) / MB:.0f} MB" for use in uses
        )

    def show(self) -> None:
        say(self.used(0))
        print(str(self.call(0, "GET", "/_cat/projections?v", timeout=10)[1]).rstrip(), flush=True)

    def mix(self, seconds: float = 30, joins: int = 200, *more: Any) -> Any:
        """The usual mix beside 2,000 writes a second. Gives the share of joins that were answered after its first ten seconds, and their worst p50."""
        tool = self.run(
            "--skip-load",
            "--join-rate",
            joins,
            "--write-rate",
            2000,
            "--connections",
            300,
            "--warmup",
            0,
            "--duration",
            seconds,
            "--progress",
            *more,
        )
        lines = []
        timer = threading.Timer(seconds + 90, tool.kill)
        timer.daemon = True
        timer.start()
        for line in tool.stdout:
            if found := re.match(r"until +(\d+) s: joins +(\d+) answered, p50 +(\S+) ms", line):
                say("  " + line.split(";")[0] + ";" + line.split(";")[1].split(",")[0])
                lines.append((int(found[2]), float(found[3].replace("NaN", "inf"))))
                if int(found[1]) >= seconds:
                    break
        self.finish(tool, 5)
        timer.cancel()
        if len(lines) < 2:
            return 0, float("inf")
        return sum(count for count, _ in lines[1:]) / (joins * (seconds - 10)), max(p50 for _, p50 in lines[1:])

    def warm(self) -> Any:
        """Until the join index is built and the usual mix is answered promptly."""
        alone = ("alone", "--records", f"{self.dir}/bench", "--cluster", f"{self.dir}/cluster.json")
        for attempt in range(2):
            if attempt:
                self.cmd("stop")
                self.cmd("start")
                self.green()
                say("both nodes have restarted, to warm up afresh")
            # One at a time, since joins that lack their index fill the heap, and the keys of the buyers then find no room.
            for _ in range(3):
                self.finish(self.bench(*alone, "--query", "threeway", "--duration", 5), 180)
            for _ in range(3):
                self.finish(self.bench(*alone, "--connections", 8, "--duration", 10), 180)
            for _ in range(5):
                share, p50 = self.mix(20)
                if share > 0.95 and p50 < 100:
                    return self.show()
        end("could not stage: the usual mix is not answered promptly even before the trigger", 2)

    def out_of_heap(self) -> Any:
        return [
            n["name"]
            for i, n in enumerate(self.nodes)
            if not self.alive(i) and "OutOfMemoryError" in open(n["log"], errors="replace").read()
        ]
