"""Logins of several users over both ports. Importing this makes the certificates, and secures the clusters started later."""

import base64
import hashlib
import hmac
import http.client
import json
import os
import shutil
import ssl
import struct
import subprocess
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg

keys = f"{SCRATCH}/keys-{PORT}"
shutil.rmtree(keys, ignore_errors=True)
PASSWORD = os.environ["CUTLINE_PASSWORD"] = "everybody's password"
command = [f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost,127.0.0.1"]
subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
os.environ["CUTLINE_SECURITY"] = keys + "/localhost"
TLS = ssl.create_default_context(cafile=keys + "/ca.pem")


class Secured(Cluster):
    def call(
        self, n: int, method: str, path: str, body: Any = None, timeout: float = 90, user: str = "admin"
    ) -> tuple[int, Any]:
        link = http.client.HTTPSConnection(self.nodes[n]["http"], timeout=timeout, context=TLS)
        login = base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()
        headers = {"Content-Type": "application/json", "Authorization": "Basic " + login}
        try:
            link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as e:
            return 0, repr(e)
        finally:
            link.close()


class Login(Pg):
    def __init__(self, cluster: Cluster, n: int, user: str) -> None:
        plain = cluster.socket(n, "sql")
        plain.sendall(struct.pack("!II", 8, 80877103))
        plain.recv(1)
        self.s = TLS.wrap_socket(plain, server_hostname="localhost")
        self.f = self.s.makefile("rb")
        body = struct.pack("!I", 196608) + f"user\0{user}\0database\0cutline\0\0".encode()
        self.s.sendall(struct.pack("!I", len(body) + 4) + body)
        self.challenge()
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first)
        reply = self.challenge()
        nonce, salt, rounds = (part[2:] for part in reply.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), base64.b64decode(salt), int(rounds))
        key, last = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, reply, last]), "sha256")
        self.send(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True))))
        self.read()

    def challenge(self) -> bytes:
        return bytes(self.f.read(struct.unpack("!xI", self.f.read(5))[0] - 4)[4:])
