"""A repeat of a committed id that `max_client_connections` keeps out must not be reported as refused. --control leaves room."""
from harness import *

PROGRAM = """const connect = () => new vatline.Client(config);
const call = (client) => client.prepareCall(client.getRef(process.argv[2]), { id: "order" }).deposit(1).send();
const first = connect();
await call(first);
console.log(await call(connect()).then(String, (error) => `${error.name} ${error.code}`));
process.exit(0);"""


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=1, configuration=f"[network]\nmax_client_connections = {9 if IS_CONTROL else 1}") as cluster:
        answer = cluster.run_javascript(PROGRAM, cluster.fetch_result(cluster.root, "openAccount")).strip()
    expected = "1" if IS_CONTROL else "TimeoutError overloaded"
    return answer == expected, f"expected answer={expected}, got answer={answer}"


run_script(check_promise)
