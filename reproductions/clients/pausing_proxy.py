"""TCP proxies between the operator's commands and the seeds, which pause a node `pause_delay` seconds after it has received a request."""
import threading
from harness import *


class PausingProxies:
    """Points `client.json` at one proxy for each node. No byte is changed, dropped or reordered."""

    def __init__(self, cluster):
        self.cluster, self.is_trigger, self.paused_node_id, self.pause_delay = cluster, None, None, 0
        path = cluster.cluster_directory / "client.json"
        config = json.loads(path.read_text())
        for seed in config["seeds"]:
            listener = socket.create_server(("127.0.0.1", 0))
            seed["address"] = f"127.0.0.1:{listener.getsockname()[1]}"
            threading.Thread(target=self.accept_connections, args=(listener, seed["id"]), daemon=True).start()
        path.write_text(json.dumps(config))

    def accept_connections(self, listener, node_id):
        while True:
            client = listener.accept()[0]
            node = socket.create_connection(("127.0.0.1", self.cluster.get_peer_port(node_id)))
            for stream in (client, node):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.copy_bytes, args=(client, node, node_id), daemon=True).start()
            threading.Thread(target=self.copy_bytes, args=(node, client, None), daemon=True).start()

    def copy_bytes(self, source, destination, node_id):
        """`is_trigger` takes the sizes of the chunks that the client has sent, and selects the last one."""
        chunk_sizes = []
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunk_sizes.append(len(chunk))
                destination.sendall(chunk)
                if node_id and self.is_trigger and self.is_trigger(chunk_sizes):
                    self.is_trigger, self.paused_node_id = None, node_id
                    time.sleep(self.pause_delay)
                    self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
            destination.shutdown(socket.SHUT_WR)

    def resume_node(self):
        if self.paused_node_id is None:
            raise SetupError("no node was paused")
        self.cluster.processes[self.paused_node_id].send_signal(signal.SIGCONT)
        self.paused_node_id = None
