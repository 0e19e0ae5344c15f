"""A TypeScript client that reaches the nodes through forwarded ports must keep working after each node has restarted once.

Its seeds name TCP proxies, and a packet rule drops its direct connections. --control restarts no node.
"""
import threading
from harness import *

CLIENT_GROUP_ID = BASE_GROUP_ID + 9
PROGRAM = """
import { createInterface } from "node:readline";
const client = new vatline.Client(config);
const sendDeposit = (client) => client.getRef(process.argv[2]).deposit(1).then(() => "committed", (error) => error.code);
for await (const line of createInterface({ input: process.stdin })) console.log(await sendDeposit(line === "new" ? new vatline.Client(config) : client));
"""


def start_proxy(target_port):
    """Returns the port of a TCP proxy."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, destination):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client = listener.accept()[0]
            try:
                node = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for pair in ((client, node), (node, client)):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        seeds = [{"id": node_id, "address": f"127.0.0.1:{start_proxy(cluster.get_peer_port(node_id))}"} for node_id in cluster.processes]
        set_packet_rules(*(f"meta mark {CLIENT_GROUP_ID} tcp dport {cluster.get_peer_port(node_id)} drop" for node_id in cluster.processes))
        process = cluster.start_javascript(f"config.seeds = {json.dumps(seeds)};{PROGRAM}", account, group=CLIENT_GROUP_ID)

        def send_deposit(client_name):
            print(client_name, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        for node_id in cluster.processes:
            if (answer := send_deposit("old")) != "committed" and node_id == 1:
                raise SetupError(f"the first call got answer={answer}")
            if not IS_CONTROL:
                cluster.stop_node(node_id, signal.SIGTERM)
                time.sleep(1)
                cluster.start_node(node_id)
                cluster.wait_until_healthy()
        answers = [send_deposit("old") for _ in range(3) if not time.sleep(3)]
        if (answer := send_deposit("new")) != "committed":
            raise SetupError(f"a new client got answer={answer}")
        return answers[-1] == "committed", f"expected committed, as a new client gets, got answers={answers}"


enter_network_namespace()
run_script(check_promise)
