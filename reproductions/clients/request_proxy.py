"""Proxies that run a fault just before a request of an operator's command reaches its node."""
from pausing_proxy import *

# The TLS handshake, the hello and the proof of the key can share a chunk with the first request.
HANDSHAKE_BYTES = 593


class RequestProxies(PausingProxies):
    min_request_bytes, run_fault = 0, None

    def __init__(self, cluster):
        self.can_respond = threading.Event()
        self.can_respond.set()
        super().__init__(cluster)

    def copy_bytes(self, source, destination, node_id):
        byte_count = 0
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if not node_id:
                    self.can_respond.wait()
                elif self.run_fault and min(len(chunk), byte_count + len(chunk) - HANDSHAKE_BYTES) >= self.min_request_bytes:
                    run_fault, self.run_fault = self.run_fault, None
                    run_fault(node_id)
                byte_count += len(chunk)
                destination.sendall(chunk)
        # A paused machine receives the end of a connection only when that is retransmitted.
        if node_id and node_id == self.paused_node_id:
            wait_until(lambda: self.paused_node_id is None, 300, "the node resumed")
            time.sleep(3)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def pause_node(self, node_id):
        self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        self.paused_node_id = node_id

    def interrupt_command(self, min_request_bytes, *arguments):
        """Pauses the node that gets the first request of that size, and ends the waiting command as Ctrl-C does."""
        self.min_request_bytes, self.run_fault = min_request_bytes, self.pause_node
        command = subprocess.Popen([BINARY, *map(str, arguments), "--cluster", self.cluster.cluster_directory])
        self.cluster.other_processes.append(command)
        wait_until(lambda: self.paused_node_id, 30, "a node had the request")
        command.terminate()
        command.wait()
