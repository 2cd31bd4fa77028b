#!/usr/bin/env python3
"""Times the nodes of any checkout with this checkout's generator, and prints a line for each step. See docs/performance.md.

Each part gets a fresh cluster. A line has the answers a second, their p50 and p99 in ms, the joins that failed or were refused, the
nodes' cores, the writes a second, the bulks' p99, and how many answers were replayed. A wrong answer ends the part.
The part `costs` also says what the nodes spent in each step: cores by the kind of thread, and the pauses of their collections.
"""

import argparse
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import node_costs

CLIENT = Path(__file__).resolve().parents[2] / "bin/cutline"
NO_RATE_PASSED = 3
GENERATOR_START_SECONDS = 5
KINDS = ("latest", "spend", "top", "buyer", "search", "threeway", "idle")


def run(cores: str, program: Path, arguments: list[str]) -> str:
    command = ["taskset", "-c", cores, str(program), *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True).stdout


def is_open(address: str) -> bool:
    host, _, port = address.rpartition(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: str) -> None:
        self.options = options
        self.folder = folder
        self.report = Path(folder, "report.json")
        self.seed: int = options.seed

    def control(self, words: str) -> None:
        run(
            self.options.node_cores,
            self.options.checkout / "bin/cutline",
            ["cluster", *words.split(), "--dir", self.folder],
        )

    def bench(self, words: str, *more: str) -> str:
        arguments = ["bench", *words.split(), *more, "--cluster", self.folder, "--seed", str(self.seed)]
        self.seed += 1
        return run(self.options.generator_cores, CLIENT, arguments)

    def step(self, name: str, words: str, *kinds: str) -> None:
        text = self.bench(words, "--json", str(self.report))
        result = dict(re.findall(r"(\w+)=(\S+)", text[text.rindex("RESULT") :]))
        timed = json.loads(self.report.read_text())["timed"]
        answered = timed["shedding"]["answered"]
        print(
            f"{name}: {result['joins_per_s']}/s p50={float(answered['p50']):.1f} p99={float(answered['p99']):.1f}",
            f"failed={result['failed']} refused={timed['shedding']['refused']['count']} cores={result['node_cores']}",
            f"writes={result['writes_per_s']} bulk={result['bulk_p99_ms']} checked={result['checked']}",
            f"sent_late={float(timed['lateness']['p99']):.0f}",
            *([] if result["load_s"] == "NaN" else [f"load_s={result['load_s']}"]),
            *(
                f"{kind.lower()}={float(times['p50']):.1f}/{float(times['p99']):.0f}({times['count']})"
                for kind, times in timed["by_query"].items()
                if kind.lower() in kinds
            ),
        )

    def watched_step(self, name: str, words: str, warmup: int, seconds: int, *kinds: str) -> None:
        begin = time.time() + GENERATOR_START_SECONDS
        instant = datetime.fromtimestamp(begin, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        with ThreadPoolExecutor() as pool:
            costs = pool.submit(node_costs.watch, Path(self.folder), begin + warmup, begin + warmup + seconds)
            self.step(name, f"--skip-load --start-at {instant} --warmup {warmup} --duration {seconds} {words}", *kinds)
            print(costs.result())

    def costs(self) -> None:
        self.step("after a load", "--warmup 0 --duration 10 --check-seconds 1")
        self.watched_step("warm", "--check-seconds 2", 20, 20, *KINDS)
        self.watched_step("flood", "--join-rate 5000 --connections 8000 --check-seconds 1", 8, 12)

    def restart(self) -> None:
        self.control("stop")
        began = time.monotonic()
        with ThreadPoolExecutor() as pool:
            start = pool.submit(self.control, "start")
            opened = []
            closed = [node["sql"] for node in json.loads(Path(self.folder, "cluster.json").read_text())["nodes"]]
            while closed and not (start.done() and start.exception()):
                time.sleep(0.1)
                for address in list(filter(is_open, closed)):
                    closed.remove(address)
                    opened.append(f"{time.monotonic() - began:.1f}")
            start.result()
        print("ports open after", *opened, f"s, and every shard is served after {time.monotonic() - began:.1f}")
        self.step("after a restart", "--skip-load --warmup 0 --duration 10 --check-seconds 1")

    def rising_rates(self) -> None:
        words = "--skip-load --find-rate 100 --find-among 800,1200,1600,2000,2500,3000 --warmup 2 --duration 8 --check-seconds 1"
        try:
            text = self.bench(words, "--json", str(self.report))
        except subprocess.CalledProcessError as error:
            if error.returncode != NO_RATE_PASSED:
                raise
            text = error.output
        tries = re.findall(r"p99 (\S+) ms at (\d+).* writes/s: (\w+)", text)
        print(
            "p99 by rate:",
            *(f"{rate}={p99}({verdict})" for p99, rate, verdict in tries),
            *re.findall(r"checked=\S+", text),
        )

    def life(self) -> None:
        self.step("after a load", "--warmup 0 --duration 10 --check-seconds 1")
        self.step(
            "flood", "--skip-load --join-rate 4000 --connections 8000 --warmup 14 --duration 10 --check-seconds 1"
        )
        self.step("warm", "--skip-load --warmup 3 --duration 20 --check-seconds 2", "buyer", "search")
        self.rising_rates()
        self.restart()

    def play(self, part: str) -> None:
        if part == "costs":
            os.environ["CUTLINE_JAVA_OPTS"] = f"{self.options.java_opts} {node_costs.logging_flag(Path(self.folder))}"
        else:
            os.environ["CUTLINE_JAVA_OPTS"] = self.options.java_opts
        self.control(
            f"start --nodes 6 --heap {'2500m' if part == 'explosion' else '3g'} --base-port {self.options.base_port}"
        )
        if part == "life":
            self.life()
        elif part == "costs":
            self.costs()
            if self.options.restart:
                self.restart()
        elif part == "standard":
            self.step(part, "--warmup 30 --duration 30 --check-seconds 2", "buyer", "search")
        elif part == "explosion":
            words = "--profile explosion --replicas 0 --join-rate 1 --warmup 10 --duration 30 --check-seconds 3"
            self.step(part, words, "aggregate", "export")
        else:
            for line in self.bench(f"{part} --warmup 15 --duration 15").splitlines():
                if line.startswith(("RESULT", "Loaded", "Cores", "Checked")):
                    print(f"{part}:", *line.split())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument(
        "parts", nargs="+", choices=["life", "costs", "standard", "explosion", "rides", "helpdesk", "bank"]
    )
    parser.add_argument("--node-cores", default="0-23")
    parser.add_argument("--generator-cores", default="24-31")
    parser.add_argument("--base-port", type=int, default=19000)
    parser.add_argument("--java-opts", default=os.environ.get("CUTLINE_JAVA_OPTS", ""), help="more flags for the nodes")
    parser.add_argument("--restart", action="store_true", help="ends `costs` with a restart of all nodes")
    options = parser.parse_args()
    status = 0
    for part in options.parts:
        with tempfile.TemporaryDirectory() as folder:
            cluster = Cluster(options, folder)
            try:
                cluster.play(part)
            except subprocess.CalledProcessError as error:
                print(f"{part} FAILED:", error.output[-500:])
                status = 1
            finally:
                cluster.control("stop")
    return status


if __name__ == "__main__":
    sys.exit(main())
