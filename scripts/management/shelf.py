"""One large timeline of `documents.ts`, with a load that checks every answer."""

import base64
import hashlib
import http.client
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import MIB, measure_seconds, post_request

DOCUMENTS_PATH = Path(__file__).with_name("documents.ts")
DOCUMENT_BYTES = 4096
THREAD_COUNT = 4
# A call of the load replaces this many consecutive documents.
BLOCK_SIZE = 8
CALL_INTERVAL_SECONDS = 0.01
PREFIX_LENGTH = 16
REQUEST_TIMEOUT_SECONDS = 60
# A load that outruns the checkpoints needs memory for their backlog, whatever the size of the state.
LOAD_BYTES_PER_SECOND = 24 * MIB


def build_document(key, revision, length=DOCUMENT_BYTES):
    return base64.b64encode(hashlib.shake_128(f"{key}/{revision}".encode()).digest(length * 3 // 4)).decode()


class Shelf:
    def __init__(self, cluster, size_mib):
        self.cluster = cluster
        cluster.run("deploy", DOCUMENTS_PATH)
        self.token = cluster.run("call", "root", "createShelf", 3)["result"]["$ref"]
        self.timeline = self.locate()["timeline"]
        self.connections = threading.local()
        self.revisions = [0] * (size_mib * MIB // DOCUMENT_BYTES // BLOCK_SIZE)

    def locate(self):
        return self.cluster.run("locate", self.token)

    def send_request(self, kind, method, *arguments):
        """Repeats the request, through any node and with the same id, until it has a result."""
        request_id = {"id": uuid.uuid4().hex} if kind == "call" else {}
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while True:
            if not hasattr(self.connections, "current"):
                self.connections.current = self.cluster.connect_http(random.choice(list(self.cluster.read_nodes())))
            try:
                status, body = post_request(self.connections.current, kind, self.token, method, *arguments, **request_id)
            except (ConnectionError, http.client.HTTPException):
                status = None
                del self.connections.current
            if status == 200:
                return body.get("result")
            assert status in [None, 429, 503, 504], f"status={status}: {body}"
            assert time.monotonic() < deadline, f"status={status} after timeout_seconds={REQUEST_TIMEOUT_SECONDS}"
            time.sleep(0.02)

    def load_documents(self):
        for first_key in range(0, len(self.revisions) * BLOCK_SIZE, 128):
            end_time = time.monotonic() + 128 * DOCUMENT_BYTES / LOAD_BYTES_PER_SECOND
            documents = [build_document(key, 0) for key in range(first_key, first_key + 128)]
            self.send_request("call", "writeDocuments", first_key, documents)
            time.sleep(max(0, end_time - time.monotonic()))

    def build_prefixes(self, keys):
        return [build_document(key, self.revisions[key // BLOCK_SIZE], PREFIX_LENGTH) for key in keys]

    def verify_documents(self):
        for first_key in range(0, len(self.revisions) * BLOCK_SIZE, 256):
            prefixes = self.send_request("query", "readPrefixes", first_key, 256, PREFIX_LENGTH)
            assert prefixes == self.build_prefixes(range(first_key, first_key + 256)), f"first_key={first_key}"

    def replace_blocks(self, thread_index, is_stopped):
        latencies = []
        while not is_stopped.wait(CALL_INTERVAL_SECONDS):
            block = random.randrange(thread_index, len(self.revisions), THREAD_COUNT)
            keys = range(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE)
            documents = [build_document(key, self.revisions[block] + 1) for key in keys]
            start_time = time.monotonic()
            prefixes = self.send_request("call", "replaceDocuments", keys[0], documents, PREFIX_LENGTH)
            latencies.append(time.monotonic() - start_time)
            assert prefixes == self.build_prefixes(keys), f"block={block}"
            self.revisions[block] += 1
        return latencies

    def run_under_load(self, action):
        """Returns the figures of the load during `action`."""
        is_stopped = threading.Event()
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            clients = [pool.submit(self.replace_blocks, index, is_stopped) for index in range(THREAD_COUNT)]
            try:
                seconds = measure_seconds(action)
            finally:
                is_stopped.set()
        latencies = sorted(latency for client in clients for latency in client.result())
        ranks, last_index = {"p50": 0.5, "p99": 0.99, "max": 1}, len(latencies) - 1
        return {
            "seconds": seconds,
            "written_mb_per_second": round(len(latencies) * BLOCK_SIZE * DOCUMENT_BYTES / seconds / 1e6, 1),
            "latency_ms": {name: round(1000 * latencies[int(rank * last_index)], 1) for name, rank in ranks.items()},
        }
