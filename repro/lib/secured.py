"""A cluster that was started with `--security`, and whose users all have one password."""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster

KEYS, PASSWORD = f"{SCRATCH}/keys-{PORT}", "correcthorsebattery"


class Secured(Cluster):
    """Requests are made as `user`."""

    def __init__(self, nodes: int = 1) -> None:
        shutil.rmtree(KEYS, ignore_errors=True)
        os.environ.update(CUTLINE_PASSWORD=PASSWORD, CUTLINE_SECURITY=f"{KEYS}/localhost")
        command = [f"{PRODUCT}/bin/cutline", "security", "--dir", KEYS, "localhost"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        super().__init__(nodes)
        self.user = "admin"

    def call(self, n: int, method: str, path: str, body: Any = None, timeout: float = 90) -> tuple[int, Any]:
        context = ssl.create_default_context(cafile=f"{KEYS}/ca.pem")
        link = http.client.HTTPSConnection(self.nodes[n]["http"], context=context, timeout=timeout)
        login = base64.b64encode(f"{self.user}:{PASSWORD}".encode()).decode()
        headers = {"Authorization": f"Basic {login}", "Content-Type": "application/json"}
        link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
        reply = link.getresponse()
        return reply.status, json.load(reply)
