"""A client for floods of one-document bulks, light enough to keep up on the nodes' cores. It opens another connection whenever none is free."""
import gc, json, select, socket, time
PATIENCE, CLIENTS = 10, 32

def offer(addresses, rate, seconds, tag, clients=CLIENTS):
    """A closed loop of so many clients if rate is None, else an open one, in which a request's time counts from when it was due.
    For each request: start, end, whether it was served, status, (its document's id, that one's status)."""
    gc.disable(); poll, idle, busy, results, sent, began = select.epoll(), {address: [] for address in addresses}, {}, [], 0, time.monotonic()
    def begin(id, address, due):
        body = b'{"index": {"_index": "flood", "_id": "%s"}}\n{"k":-1}\n' % id.encode()
        request = dict(id=id, address=address, due=due, got=b"", unsent=b"POST /flood/_bulk HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (address[0].encode(), len(body), body))
        try: s = idle[address].pop() if idle[address] else connect(address)
        except OSError as e: return note(request, type(e).__name__)
        busy[s.fileno()] = s, request; poll.register(s, select.EPOLLIN); step(s, request)
    def connect(address): s = socket.socket(); s.setblocking(False); s.connect_ex(address); return s
    def step(s, request):
        try:
            if request["unsent"]:
                request["unsent"] = request["unsent"][s.send(request["unsent"]):]; return poll.modify(s, select.EPOLLOUT if request["unsent"] else select.EPOLLIN)
            if not (more := s.recv(4096)): raise ConnectionError()
            request["got"] += more; head, whole, text = request["got"].partition(b"\r\n\r\n"); head = head.lower()
            if whole and len(text) >= int(head.split(b"content-length:")[1].split()[0]): end(s, int(head[9:12]), text, b"connection: close" not in head)
        except BlockingIOError: poll.modify(s, select.EPOLLOUT if request["unsent"] else select.EPOLLIN)
        except OSError as e: end(s, type(e).__name__)
    def end(s, status, text=b"", reusable=False):
        request = busy.pop(s.fileno())[1]; poll.unregister(s); idle[request["address"]].append(s) if reusable else s.close(); note(request, status, text)
    def note(request, status, text=b""):
        ok = status == 200 and b'"errors":false' in text[:60]
        if status == 200 and not ok: status = json.loads(text)["items"][0]["index"]["status"]
        results.append((request["due"], time.monotonic() - began, ok, status, (request["id"], status if isinstance(status, int) else 0)))
    while time.monotonic() < began + seconds or busy:
        for file, _ in poll.poll(.002, 1 << 15): step(*busy[file])
        now = time.monotonic() - began
        while busy and (oldest := next(iter(busy.values())))[1]["due"] < now - PATIENCE: end(oldest[0], "TimeoutError")
        for _ in range(int(rate * min(now, seconds)) - sent if rate else (clients - len(busy)) * (now < seconds)):
            begin(f"{tag}{sent}", addresses[sent % len(addresses)], sent / rate if rate else now); sent += 1
    for s in sum(idle.values(), []): s.close()
    return results
