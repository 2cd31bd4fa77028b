"""Saves what a build stores, for StoredFormatsTest: save.py BUILT_CHECKOUT FORMAT COMMIT

It writes FORMAT-COMMIT.tar.gz beside itself. That has the folders of three secured nodes, which were restarted once
and then killed with writes in their logs, the build's backup and snapshot, and what the build answered about each.
A feature that the build refuses is left out, and listed in `answers.json` under `lacks`. Run it on Linux at each
release. Never run it again for a build that is saved.
"""

import base64
import json
import os
import signal
import ssl
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

PASSWORD = "the same for all"
TRANSPORT_PORT, HTTP_PORT, SQL_PORT = 16900, 16901, 16902
OLDEST_FOLDER = 4
IDS = 90

LINES = {"sku": {"type": "keyword"}, "units": {"type": "long"}, "at": {"type": "date"}}
# A field's mapping, and its value in document n.
FIELDS: dict[str, tuple[dict[str, Any], Any]] = {
    "word": ({"type": "keyword"}, lambda n: ["Harbor", "größe", "港", "", "a'b\"c"][n % 5] + str(n % 7)),
    "note": ({"type": "text"}, lambda n: f"the {n}th line\nand another"),
    "big": ({"type": "long"}, lambda n: [2**63 - 1, -(2**63), 0][n % 3] if n < 3 else n * 1_000_003),
    "int": ({"type": "integer"}, lambda n: n - 40),
    "short": ({"type": "short"}, lambda n: n * 11),
    "byte": ({"type": "byte"}, lambda n: n % 100),
    "unsigned": ({"type": "unsigned_long"}, lambda n: n**5),
    "double": ({"type": "double"}, lambda n: n / 7),
    "float": ({"type": "float"}, lambda n: n * 0.1),
    "half": ({"type": "half_float"}, lambda n: n / 4),
    "price": ({"type": "scaled_float", "scaling_factor": 100}, lambda n: n + 0.005),
    "flag": ({"type": "boolean"}, lambda n: n % 2 == 0),
    "address": ({"type": "ip"}, lambda n: f"192.0.2.{n % 200}"),
    "day": ({"type": "date"}, lambda n: f"{1960 + n % 90}-03-04T05:06:07.089Z"),
    "fine": ({"type": "date_nanos"}, lambda n: f"2024-01-02T03:04:05.{n:06}Z"),
    "local": (
        {"type": "date", "format": "yyyy-MM-dd HH:mm z"},
        lambda n: ["2024-07-01 12:00 PST", "2024-01-01 12:00 Europe/Berlin", "1930-07-01 12:00 Europe/Oslo"][n % 3],
    ),
    "filled": ({"type": "long", "null_value": -1}, lambda n: [None, "", n][n % 3]),
    "city": ({"type": "text", "fields": {"raw": {"type": "keyword"}}}, lambda n: f"City {n % 4}"),
    "tags": ({"type": "keyword", "meta": {"array": "true"}}, lambda n: [f"t{i}" for i in range(n % 4)]),
    "o": ({"properties": {"g": {"type": "long"}}}, lambda n: {"g": n}),
    "lines": (
        {"type": "nested", "properties": LINES},
        lambda n: [{"sku": f"s{i}", "units": n + i, "at": f"2023-0{i + 1}-01"} for i in range(n % 4)],
    ),
}


class Cluster:
    """Its addresses are its format's own, since an only replica opens only where it was."""

    def __init__(self, home: Path, stored_format: int, work: Path) -> None:
        self.launcher, self.work, self.stored_format = str(home / "bin/cutline"), work, stored_format
        self.hosts = [f"127.56.{stored_format}.{n + 1}" for n in range(3)]
        self.processes: list[subprocess.Popen[bytes]] = []
        self.env = os.environ | {
            "CUTLINE_PASSWORD": PASSWORD,
            "CUTLINE_SECURITY": str(work / "keys" / self.hosts[0]),
            "CUTLINE_HEAP": "512m",
            "CUTLINE_NO_BUILD": "1",
        }
        self.cutline("security", f"--dir={work / 'keys'}", ",".join(self.hosts))
        self.tls = ssl.create_default_context(cafile=work / "keys/ca.pem")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.has_snapshots = (home / "snapshot").exists()
        if self.has_snapshots:
            self.env["CUTLINE_JAVA_OPTS"] = f"-Dcutline.snapshot_root={work}"

    def cutline(self, *arguments: str) -> None:
        subprocess.run([self.launcher, *arguments], env=self.env, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        seeds = ",".join(f"{host}:{TRANSPORT_PORT}" for host in self.hosts)
        for n, host in enumerate(self.hosts):
            flags = [f"--name=n{n}", f"--data={self.work}/n{n}", f"--seeds={seeds}", f"--bind={host}"]
            ports = [f"--transport-port={TRANSPORT_PORT}", f"--http-port={HTTP_PORT}", f"--sql-port={SQL_PORT}"]
            with open(self.work / f"n{n}.log", "a") as log:
                command = [self.launcher, "node", *flags, *ports]
                self.processes.append(subprocess.Popen(command, env=self.env, stdout=log, stderr=log))
        deadline = time.monotonic() + 180
        while (health := self.call("GET /_cluster/health")[1]).get("number_of_nodes") != 3 or (
            health["status"] != "green"
        ):
            assert time.monotonic() < deadline, health
            self.call("POST /_cluster/_init?timeout=5s")
            time.sleep(0.5)

    def end(self, how: signal.Signals) -> None:
        for process in self.processes:
            process.send_signal(how)
        while self.processes:
            self.processes.pop().wait()

    def call(self, request: str, body: Any = None, user: str = "admin") -> tuple[int, Any]:
        method, path = request.split(" ")
        login = base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()
        headers = {"Authorization": f"Basic {login}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        sent = urllib.request.Request(f"https://{self.hosts[0]}:{HTTP_PORT}{path}", data, headers, method=method)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )
        try:
            with opener.open(sent, timeout=90) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as refusal:
            return refusal.code, {"refusal": refusal.read().decode()}
        except OSError as failure:
            return 0, {"refusal": str(failure)}

    def must(self, request: str, body: Any = None) -> Any:
        status, answer = self.call(request, body)
        assert status in (200, 201), (request, status, answer)
        return answer


class Contents:
    """What is put into a cluster, and the questions that show all of it."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.lacks: list[str] = []

    def offer(self, feature: str, request: str, body: Any = None) -> None:
        if feature not in self.lacks:
            status, answer = self.cluster.call(request, body)
            assert status in (200, 201, 400, 404, 405), (request, status, answer)
            if status >= 400:
                self.lacks.append(feature)

    def define(self) -> None:
        for index, replicas in {"copied": 2, "single": 0, "deleted": 2}.items():
            settings = {"number_of_shards": 1 if index == "deleted" else 3, "number_of_replicas": replicas}
            self.cluster.must(f"PUT /{index}", {"settings": settings})
        for name, (mapping, value) in FIELDS.items():
            # Some builds take an option that they ignore, so a value is tried too.
            self.offer(name, "PUT /deleted/_mapping", {"properties": {name: mapping}})
            for n in range(3):
                self.offer(name, f"PUT /deleted/_doc/{name}", {name: value(n)})
        for index in ("copied", "single"):
            fields = {name: mapping for name, (mapping, _) in FIELDS.items() if name not in self.lacks}
            self.cluster.must(f"PUT /{index}/_mapping", {"properties": fields})
            self.offer("gc_deletes", f"PUT /{index}/_settings", {"index": {"gc_deletes": "3000d"}})
        self.offer("aliases", "POST /_aliases", {"actions": [{"add": {"index": "copied", "alias": "current"}}]})
        template = {"index_patterns": ["logs-*"], "template": {"mappings": {"properties": LINES}}}
        self.offer("templates", "PUT /_index_template/logs", template)
        view = "CREATE VIEW paired AS SELECT c.word, s.big FROM copied c JOIN single s ON c._id = s._id"
        self.offer("views", "POST /_sql", {"query": view})
        for user in ("ana", "gone"):
            self.cluster.must(f"PUT /_security/user/{user}", {"password": PASSWORD, "rights": {"copied": "read"}})
        self.offer("roles", "PUT /_security/role/readers", {"rights": {"single": "read"}})
        self.offer("roles", "PUT /_security/user/bo", {"password": PASSWORD, "roles": ["readers"]})

    def reshape(self) -> None:
        """One has ended, and one is under way. Format 9 left the sub-fields of the first as they were, arrays or not."""
        array, scalar = {"type": "keyword", "meta": {"array": "true"}}, {"type": "keyword"}
        sub_fields = {"fields": {"words": {"type": "text"}}}
        fields = {"one": array | sub_fields, "many": scalar | sub_fields, "n": {"type": "integer"}}
        changes = {"reshaped": {"one": scalar, "many": array}, "reshaping": {"n": {"type": "double"}}}
        for index, changed in changes.items():
            self.cluster.must(f"PUT /{index}", {"mappings": {"properties": fields}})
            for n in range(10):
                self.cluster.must(f"PUT /{index}/_doc/{n}", {"one": f"a{n}", "many": f"b{n}", "n": n})
            body = {"mappings": {"properties": changed}, "switch": "auto" if index == "reshaped" else "manual"}
            self.offer("reshapes", f"POST /{index}/_reshape?wait_for_completion", body)
        self.offer("reshapes", "DELETE /reshaped/_reshape")

    def write(self, first: int) -> None:
        """Adds 30 documents, and changes and deletes some of them and of the 30 before."""
        # Format 3 showed a field only in the documents that came after it was mapped.
        late = {"late": f"w{first}"} if self.cluster.stored_format >= OLDEST_FOLDER else {}
        for index in ("copied", "single"):
            for n in range(max(0, first - 4), first + 30):
                fields = {name: value for name, (_, value) in FIELDS.items() if name not in self.lacks}
                document = {name: value(n) for i, (name, value) in enumerate(fields.items()) if (n + i) % 11}
                self.cluster.must(f"PUT /{index}/_doc/{n}", document | late)
            for n in range(max(0, first - 20), first + 30, 17):
                self.cluster.call(f"POST /{index}/_update/{n}", {"doc": {"int": first, "word": "changed"}})
                self.cluster.call(f"DELETE /{index}/_doc/{n + 1}")
            # Format 4 merges these by their spelling, and its log must go on meaning that.
            for i, change in enumerate([{"o.g": 3}, {"o": {"g": None}}, {"o": None}]):
                self.cluster.must(f"PUT /{index}/_doc/dotted{first + i}", {"o.g": 2})
                self.cluster.must(f"POST /{index}/_update/dotted{first + i}", {"doc": change})
            external = "version_type=external&version="
            for name in (f"versioned{first}", f"buried{first}"):
                self.offer("versions", f"PUT /{index}/_doc/{name}?{external}{first + 100}", {"int": first})
            self.offer("versions", f"DELETE /{index}/_doc/buried{first}?{external}{first + 200}")

    def answers(self, of_folders: bool) -> list[dict[str, Any]]:
        """Each has a request, and its status or the part of its answer that must stay."""
        found: list[dict[str, Any]] = []

        def ask(request: str, body: Any, part: str) -> None:
            found.append({"request": request, "body": body, "answer": {part: self.cluster.must(request, body)[part]}})

        def query(text: str, **options: str) -> None:
            ask("POST /_sql", {"query": text} | (options or {"freshness": "latest"}), "rows")

        def probe(request: str, body: Any = None, user: str = "admin") -> None:
            status = self.cluster.call(request, body, user)[0]
            found.append({"request": request, "body": body, "user": user, "status": status})

        kept = ["found", "_source", *(["_seq_no", "_primary_term"] if of_folders else [])]
        for index in ("copied", "single"):
            query(f"SELECT _id, {'_seq_no, ' if of_folders else ''}* FROM {index} ORDER BY _id")
            query(f'SELECT word, count(*), sum("int") FROM {index} WHERE big > 9 GROUP BY 1 ORDER BY 1')
            if "lines" not in self.lacks:
                query(f'SELECT _id, _position, * FROM "{index}.lines" ORDER BY 1, 2')
            named = [f"{kind}{n}" for kind in ("versioned", "buried") for n in range(0, IDS, 30)]
            for name in [
                *map(str, range(IDS)),
                *(f"dotted{n + i}" for n in range(0, IDS, 30) for i in range(3)),
                *named,
            ]:
                status, document = self.cluster.call(f"GET /{index}/_doc/{name}")
                parts = [*kept, "_version"] if name in named and "versions" not in self.lacks else kept
                answer = {part: document[part] for part in parts if part in document}
                found.append({"request": f"GET /{index}/_doc/{name}", "status": status, "answer": answer})
            # A backup of format 5's build had no tombstones.
            has_tombstones = of_folders or any(self.cluster.work.glob("backup/*.tombstones.gz"))
            if has_tombstones and not {"versions", "gc_deletes"} & set(self.lacks):
                for first in range(0, IDS if of_folders else IDS - 30, 30):
                    probe(f"PUT /{index}/_doc/buried{first}?version_type=external&version={first + 199}", {})
        probe("GET /deleted")
        query("SELECT _id, * FROM reshaped ORDER BY _id")
        if "aliases" not in self.lacks:
            query("SELECT count(*) FROM current")
        if "views" not in self.lacks:
            query("SELECT * FROM paired ORDER BY 2, 1")
        if "templates" not in self.lacks:
            probe("GET /_index_template/logs")
        if of_folders:
            for user in ("ana", "bo", "gone"):
                probe("GET /copied/_count", user=user)
                probe("GET /single/_count", user=user)
                probe("PUT /copied/_doc/new", {}, user)
            if "named cuts" not in self.lacks:
                query("SELECT _id, * FROM copied ORDER BY _id", cut="early")
        return found


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """Ratis writes the name of the host into its lock, and a rehearsal's shards are trash."""
    if member.name.endswith("in_use.lock") or "/trash/" in member.name:
        return None
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def fill(cluster: Cluster) -> dict[str, Any]:
    contents = Contents(cluster)
    cluster.start()
    contents.define()
    contents.write(0)
    contents.offer("named cuts", "PUT /_cuts/early", {"indices": ["copied"]})
    cluster.end(signal.SIGTERM)
    cluster.start()
    contents.write(30)
    contents.reshape()
    cluster.must("DELETE /deleted")
    cluster.must("DELETE /_security/user/gone")
    for index in ("copied", "single"):
        cluster.must(f"PUT /{index}/_mapping", {"properties": {"late": {"type": "keyword"}}})
    addresses = [f"--http={cluster.hosts[0]}:{HTTP_PORT}", f"--sql={cluster.hosts[0]}:{SQL_PORT}"]
    cluster.cutline("backup", *addresses, str(cluster.work / "backup"), "copied", "single", "reshaped")
    if cluster.has_snapshots:
        cluster.must("PUT /_snapshot/saved", {"type": "fs", "settings": {"location": "snapshots"}})
        cluster.must("PUT /_snapshot/saved/all?wait_for_completion=true", {"include_global_state": True})
        cluster.must("DELETE /_snapshot/saved")
    copies = contents.answers(of_folders=False)
    contents.write(60)
    return {"lacks": contents.lacks, "copies": copies, "folders": contents.answers(of_folders=True)}


def main() -> None:
    home, stored_format, commit = Path(sys.argv[1]).resolve(), int(sys.argv[2]), sys.argv[3]
    with tempfile.TemporaryDirectory(prefix="cutline-") as folder:
        work = Path(folder)
        cluster = Cluster(home, stored_format, work)
        try:
            answers = fill(cluster)
        finally:
            cluster.end(signal.SIGKILL)
        (work / "answers.json").write_text(json.dumps(answers, ensure_ascii=False))
        folders = ["n0", "n1", "n2"] if stored_format >= OLDEST_FOLDER else []
        with tarfile.open(Path(__file__).with_name(f"{stored_format}-{commit}.tar.gz"), "w:gz") as archive:
            for name in ["answers.json", "backup", "snapshots", *folders]:
                if (work / name).exists():
                    archive.add(work / name, name, filter=anonymous)
        print("It lacks", answers["lacks"])


if __name__ == "__main__":
    main()
