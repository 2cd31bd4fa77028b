"""Promises that need a staged story and no load, for promise_check.py --stories. Each story has a cluster of its own."""
import base64, gzip, hashlib, ssl
from lib.promise_clients import *

def limits(lab, fact):
    lab.found(); lab.create("t", 2, {"k": "long"}); lab.green(); status = lambda *request, **more: lab.call(0, *request, **more)[0]
    doc = lambda size: '{"p":"' + "x" * (size - 8) + '"}'; bulk = lambda count: "".join(f'{{"index":{{"_id":"b{i}"}}}}\n{doc(10 ** 6 - 30)}\n' for i in range(count))
    for what, got, right in (("an id of 512 bytes", status("PUT", "/t/_doc/" + "i" * 512, {}), [201]), ("an id of 513 bytes", status("PUT", "/t/_doc/" + "i" * 513, {}), [400]),
                             ("a document of 16 MB", status("PUT", "/t/_doc/1", doc(16 * 10 ** 6)), [201]), ("a document of 17 MB", status("PUT", "/t/_doc/2", doc(17 << 20)), [400, 413]),
                             ("a chunked body", status("PUT", "/t/_doc/3", iter([b'{"k":', b"1}"])), [201])):
        fact("W13", got in right, f"{what} got {got}")
    got, reply = lab.call(0, "POST", "/t/_bulk", bulk(99), 120)
    fact("W13", got == 200 and not reply["errors"], f"a bulk of 99 MB to an idle node with a heap of {lab.heap}: {got} {reason(reply) or sorted({i['index']['status'] for i in reply['items']})}")
    c = http.client.HTTPConnection(lab.http(0)); c.request("PUT", "/t/_doc/4", gzip.compress(b'{"k":1}'), {"Content-Encoding": "gzip", "Content-Type": "application/json"})
    fact("W13", c.getresponse().status == 201, "a gzipped body was refused"); fact("W11", status("PUT", "/none/_doc/1", {}) == 404 == status("HEAD", "/none"), "a write made an index")
    fact("O15", not lab.exited(), f"exits: {lab.exited()}")
    c = Pg(lab, 1); c.query("BEGIN ISOLATION LEVEL REPEATABLE READ"); c.query("SELECT count(*) FROM t"); lab.create("young", 1, {}); lab.green()
    try: outcome = c.query("SELECT count(*) FROM young")
    except PgError as e: outcome = str(e)
    fact("Q5", "40001" in str(outcome), f"an index made after the transaction began: {outcome}")

def explosion(lab, fact):
    """200,000 keys against a cap of 65,000, which match a fifth of the other side."""
    lab.found(); lab.create("o", 6, {"k": "long", "v": "long"}); lab.create("s", 3, {"k": "long"}); lab.green()
    lab.fill("s", ((i, {"k": 5 * i}) for i in range(200_000))); lab.fill("o", ((i, {"k": i, "v": i % 7}) for i in range(1_000_000))); lab.green()
    right = [[200_000, sum(i % 7 for i in range(0, 1_000_000, 5))]]
    for at in range(6):
        if at == 4: threading.Timer(.1, lab.kill, [2]).start()
        status, r = lab.sql(at % 2, "SELECT count(*), sum(o.v) FROM o JOIN s ON o.k = s.k", freshness="latest", cache=False)
        fact("B2", status == 200 and numbers(r["rows"]) == right, f"{status} {str(r)[:300]}"); say("explosion:", status == 200 and r["stats"])

def founding(lab, fact):
    def refuses(n, **how):
        try: return subprocess.run(lab.command(n, **how), env=lab.env(n), capture_output=True, timeout=25).returncode != 0
        except subprocess.TimeoutExpired: return False
    digest = lambda n: sh(f"cd {lab.data(n)}; find . -type f ! -name '*.lock' | sort | xargs md5sum", False).stdout
    for n in (0, 1): lab.start(n)
    for n in (0, 1): lab.listening(n)
    t0 = now(); status, r = lab.call(0, "POST", "/_cluster/_init?timeout=30s", timeout=60)
    fact("O7", status >= 400 and lab.ip(2) in str(r) and now() - t0 < 35, f"init with a silent seed: {status} {r}")
    lab.start(2); lab.listening(2); time.sleep(8); fact("O7", not lab.call(0, "GET", "/_cluster/health")[1].get("joined"), "a cluster was founded without init")
    lab.found(); lab.create("t", 3, {"k": "long"}); lab.green(); lab.fill("t", ((i, {"k": i}) for i in range(100))); count = lambda n: lab.call(n, "GET", "/t/_count")[1].get("count")
    fact("O7", lab.call(1, "POST", "/_cluster/_init")[0] >= 400 and count(1) == 100, "init in a cluster did not fail")
    fact("O14", lab.tool("admin", "accept-metadata-loss", "--http", lab.http(0)).returncode, "accept-metadata-loss was taken while the metadata had a leader")
    lab.tool("admin", "accept-data-loss", "t", "--http", lab.http(0)); lab.green(); fact("O14", count(0) == 100, "accept-data-loss lost documents of an intact index")
    lab.kill(2); before = digest(2); fact("O8", refuses(2, name="other") and digest(2) == before, "a folder was taken or changed under another name")
    fact("O8", refuses(2, name="n1", data=lab.data(1)), "a second process took a folder")
    command = [word for word in lab.command(2) if word != "--insecure"]; fact("S1", subprocess.run(command, env=lab.env(2), capture_output=True, timeout=25).returncode, "no refusal")
    lab.kill(0, 1); lab.wipe(0); lab.start(0); lab.listening(0); time.sleep(5); fact("O7", lab.create("u", 1, {})[0] != 200, "a wiped seed went on alone")
    lab.start(1); lab.start(2); fact("O7", lab.green() is not None and count(0) == 100, f"the wiped seed did not rejoin: {lab.trouble}")

def roles(lab, fact):
    """Six nodes in three zones. One holds no data and one takes no queries."""
    command = lab.command; lab.command = lambda n: command(n) + ["--zone", f"z{n // 2}"] + {5: ["--no-data"], 3: ["--no-queries"]}.get(n, [])
    sql = lab.sql; lab.sql = lambda n, *more, **named: sql(0 if n == 3 else n, *more, **named)
    lab.found(); lab.create("t", 12, {"k": "long"}); lab.green(); held = lab.placement()
    fact("O16", all({n // 2 for n in on} == {0, 1, 2} and 5 not in on for on in held.values()), f"placement: {held}")
    fact("O16", sql(3, "SELECT count(*) FROM t")[0] == 503 and lab.call(3, "PUT", "/t/_doc/1", {})[0] == 201, "--no-queries")

def local(lab, fact):
    folder, base = f"{lab.mem}/local", PORT + 100; cluster = lambda *args: lab.tool("cluster", *args, "--dir", folder).returncode
    def call(method, path, headers={}, body=None):
        c = http.client.HTTPConnection(json.load(open(f"{folder}/cluster.json"))["nodes"][0]["http"], timeout=40); c.request(method, path, body, headers); return c.getresponse().status
    fact("O17", not cluster("start", "--nodes", 3, "--base-port", base, "--heap", "512m") and call("PUT", "/t") == 200 and call("PUT", "/t/_doc/1", body="{}") == 201, "cluster start did not serve")
    ports = {int(line.split()[3].rsplit(":")[-1]) for line in sh("ss -Hltn", False).stdout.splitlines()}; fact("O17", all(base <= p <= base + 30 for p in ports), f"ports {ports}")
    fact("S5", call("GET", "/t", {"Origin": "http://elsewhere.example"}) >= 400 and call("GET", "/t", {"Host": "elsewhere.example"}) >= 400, "another origin or host was answered")
    fact("O17", not cluster("status") and not cluster("stop") and cluster("status"), "status or stop")
    fact("O17", not cluster("start") and call("GET", "/t/_doc/1") == 200, "the data was not there after a restart"); cluster("stop")

def secured(lab, fact):
    keys, password = f"{lab.mem}/keys", "the first password"; os.environ["CUTLINE_PASSWORD"] = password; lab.tool("security", "--dir", keys, *map(lab.ip, lab.nodes))
    command = lab.command; lab.command = lambda n: [w for w in command(n) if w != "--insecure"] + ["--security", f"{keys}/{lab.ip(n)}"]; tls = ssl.create_default_context(cafile=f"{keys}/ca.pem")
    def call(n, method, path, body=None, timeout=40, login=f"admin:{password}"):
        c = http.client.HTTPSConnection(lab.http(n), timeout=timeout, context=tls)
        try:
            c.request(method, path, json.dumps(body) if body is not None else None, {"Content-Type": "application/json", **({"Authorization": "Basic " + base64.b64encode(login.encode()).decode()} if login else {})})
            r = c.getresponse(); return r.status, json.loads(r.read())
        except (OSError, ValueError) as e: return 0, repr(e)
    plain, lab.call = lab.call, call; lab.found(); lab.create("open", 1, {"k": "long"}); lab.create("closed", 1, {"k": "long"}); lab.green()
    stranger = socket.create_connection((lab.ip(0), PORT + 1)); t0 = now()
    fact("S2", plain(0, "GET", "/open", timeout=5)[0] != 200 and call(0, "GET", "/open", login=None)[0] == 401 == call(0, "GET", "/open", login="admin:wrong password")[0], "HTTP answered a stranger")
    try: Pg(lab, 0, 5); fact("S2", False, "the SQL port let in a stranger without TLS")
    except (OSError, PgError): fact("S2", True, "")
    try: s = tls.wrap_socket(socket.create_connection((lab.ip(0), PORT + 2), 5), server_hostname=lab.ip(0)); s.sendall(bytes(64)); fact("S2", not s.recv(1), "the transport spoke to a stranger")
    except OSError: fact("S2", True, "")
    call(0, "PUT", "/_security/user/ana", {"password": "ana's own secret", "rights": {"open": "read"}}); ana = lambda n, *request: call(n, *request, login="ana:ana's own secret")
    for request, right in ((("GET", "/open/_count"), 200), (("PUT", "/open/_doc/1", {}), 403), (("DELETE", "/open"), 403), (("GET", "/closed/_count"), 403), (("GET", "/none/_count"), 403),
                           (("GET", "/metrics"), 403), (("GET", "/_security/user"), 403), (("PUT", "/open/_settings", {"number_of_replicas": 3}), 403)):
        got = ana(1, *request)[0]; fact("S3", got == right, f"{request} got {got}")
    fact("S3", "42P01" in str(ana(2, "POST", "/_sql", {"query": "SELECT * FROM closed"})), "SQL knew of an index that may not be read")
    call(0, "PUT", "/_security/user/ana", {"password": "ana's next secret"})
    for n in lab.nodes: fact("S4", ana(n, "GET", "/open/_count")[0] == 401, f"n{n} took the old password")
    fact("S6", sh(f"grep -rqa -e 'own secret' -e 'next secret' -e '{password}' {lab.mem}/disk?/data {keys} {lab.dir}/n?.log", False).returncode == 1, "a password is on a disk")
    stranger.settimeout(65 - (now() - t0))
    try:
        while stranger.recv(100): pass
        fact("S7", True, "")
    except OSError as e: fact("S7", not isinstance(e, TimeoutError), "a stranger held a connection for 65 s")

def settings(lab, fact):
    """What a node and a session do with their settings, and what still answers without cuts."""
    lab.opts += " -Dcutline.slow_query=1ms -Dcutline.spill_above=1mb -Dcutline.spill_leaves_free=3gb"; lab.found(); lab.create("t", 3, {"k": "long", "pad": "keyword"}); lab.green()
    for flag in ("-Dcutline.no_such_setting=1", "-Dcutline.query_memory=plenty"):
        done = subprocess.run(lab.command(0, data=f"{lab.mem}/unused"), env=lab.env(0) | {"CUTLINE_JAVA_OPTS": flag}, capture_output=True, text=True, timeout=25)
        fact("O19", done.returncode and flag[2:].split("=")[0] in done.stdout + done.stderr, f"{flag}: {done.stderr[-200:]}")
    def outcome(c, sql):
        try: return c.query(sql)
        except PgError as e: return str(e)
    c = Pg(lab, 0)
    for setting in ("DateStyle = 'German'", "IntervalStyle = 'iso_8601'", "client_encoding = 'LATIN1'", "standard_conforming_strings = off", "TIME ZONE 'Nowhere/Land'"):
        fact("Q15", isinstance(outcome(c, f"SET {setting}"), str), f"SET {setting} was taken")
    c.query("SET TIME ZONE 'Europe/Berlin'"); got = outcome(c, "SELECT timestamptz '2024-07-01 12:00Z'"); fact("Q15", got == [["2024-07-01 14:00:00+02"]], f"in Berlin: {got}")
    lower = lambda suffix: lab.call(0, "PUT", f"/t/_settings{suffix}", {"number_of_replicas": 1})[0]; fact("M6", lower("") == 400, "one replica was taken without force")
    lab.fill("t", ((i, {"k": i, "pad": f"{i:0200d}"}) for i in range(100_000))); lab.call(0, "POST", "/_refresh"); sort = "SELECT count(*) FROM (SELECT DISTINCT md5(pad) || pad FROM t) d"
    lab.sql(0, "SELECT count(*) FROM t WHERE md5(pad) <> $1 AND k <> 424242", params=["a bound secret"]); time.sleep(1); log = open(f"{lab.dir}/n0.log").read()
    fact("S8", "424242" in log and "a bound secret" not in log, "the log lacks a slow query, or has its parameter")
    for n in lab.nodes: sh(f"fallocate -l 1500M {lab.mem}/disk{n}/filler")
    got = outcome(c, sort); fact("Q16", "spill_leaves_free" in str(got) and lab.call(0, "PUT", "/t/_doc/x", {})[0] == 201, f"with no room to spill: {got}")
    sh(f"rm {lab.mem}/disk?/filler"); got = outcome(c, sort); fact("Q16", got == [["100000"]] or got == [["100001"]], f"with room again: {got}")
    lab.create("frail", 6, {}, number_of_replicas=0); lab.green(); lab.kill(2); time.sleep(8); got = outcome(c, "SELECT * FROM cutline.cuts")
    fact("Q14", "frail[" in str(got) and ["frail"] in outcome(c, "SELECT table_name FROM information_schema.tables"), f"the catalog beside a lost shard: {got}")

def ten_minutes(lab, fact):
    """A tombstone and a transaction's cut, while every row is rewritten, and until they are due."""
    lab.found(); lab.create("t", 3, {"k": "long"}); lab.create("gone", 3, {}); lab.green(); rewrite = lambda k: lab.fill("t", ((i, {"k": k}) for i in range(20_000)))
    rewrite(1); lab.call(0, "PUT", "/gone/_doc/1", {}); lab.call(0, "POST", "/_refresh"); t0 = now(); deleted = lab.call(0, "DELETE", "/gone/_doc/1")[1]
    c = Pg(lab, 0); c.query("SET cutline.cache = off"); c.query("BEGIN ISOLATION LEVEL REPEATABLE READ"); c.query("SELECT sum(k) FROM t")
    for turn in itertools.takewhile(lambda _: now() < t0 + 630, itertools.count(2)):
        try: got = c.query("SELECT sum(k) FROM t")
        except (PgError, OSError) as e: got = str(e)
        due = lambda: now() >= t0 + 600     # From then on an error will do, but never another answer.
        fact("Q5", got == [["20000"]] or due() and isinstance(got, str), f"{now() - t0:.1f} s into a transaction: {got}"); status, r = lab.call(turn % 3, "GET", "/gone/_doc/1")
        fact("W8", status == 404 and (r.get("_seq_no") == deleted["_seq_no"] or due()), f"{now() - t0:.1f} s after a delete: {status} {r}")
        if turn == 10: lab.kill(2); lab.wipe(2); lab.start(2); lab.green()
        if turn == 30: lab.power_off(1); lab.start(1); lab.green()
        if now() < t0 + 580: rewrite(turn); lab.fill("gone", ((f"x{turn}.{i}", {}) for i in range(2000))); time.sleep(8)
        else: lab.fill("gone", ((f"x{turn}.{i}", {}) for i in range(20))); time.sleep(.2)

STORIES = {"settings": 3, "limits": 3, "explosion": 3, "founding": 3, "roles": 6, "local": 0, "secured": 3, "ten_minutes": 3}
