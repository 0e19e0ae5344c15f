"""A large call of the TypeScript client must commit on a slow uplink, within twice the time of its upload.

A proxy passes the client's bytes at 2 Mbit/s, or with --control at 100.
"""
import threading
from harness import *

SOURCE = """import { Persistent } from "vatline";
export default class Store extends Persistent { getLength(text: string) { return text.length; } }"""
PROGRAM = """config.seeds[0].address = process.argv[3];
const store = new vatline.Client(config, { timeoutMs: 18_000 }).getRef(process.argv[2]);
console.log(await store.getLength("x".repeat(2_000_000)).then(() => "committed", (error) => error.code));"""
BYTES_PER_SECOND = 12_500_000 if IS_CONTROL else 250_000


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while chunk := source.recv(16_384):
            destination.sendall(chunk)
            time.sleep(len(chunk) / BYTES_PER_SECOND)


def accept_connections(listener, port):
    while True:
        client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for pair in ((client, node), (node, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def check_promise():
    with Cluster(SOURCE, node_count=1) as cluster:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=accept_connections, args=(listener, cluster.get_peer_port(1)), daemon=True).start()
        # The proxy is the client's only path.
        set_packet_rules(f"meta mark {BASE_GROUP_ID} th dport {cluster.get_peer_port(1)} drop")
        process = cluster.start_javascript(PROGRAM, cluster.root, f"127.0.0.1:{listener.getsockname()[1]}", group=BASE_GROUP_ID)
        result = process.communicate(timeout=60)[0].strip()
    return result == "committed", f"expected the commit of an upload that takes 8 s, got result={result}"


enter_network_namespace()
run_script(check_promise)
