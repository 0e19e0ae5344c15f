"""A repeat of a key through another gateway or client must not read as without effect if the first copy commits.

The token is replaced after the first copy. --control keeps it.
"""
from harness import ACCOUNT_SOURCE, IS_CONTROL, Cluster, run_script

PROGRAM = """const client = new vatline.Client(config);
const call = client.prepareCall(client.getRef(process.argv[2]), { id: "order" }).deposit(1);
console.log(await call.send().then(String, (error) => error.name));
process.exit(0);"""


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.fetch_result(account, "deposit", 1, id="order", node_id=1)
        current = account if IS_CONTROL else cluster.run_command("rotate", "token", account).stdout.strip()
        status, body = cluster.post_request("call", {"ref": account, "method": "deposit", "args": [1], "id": "order"}, 2)
        # The command uses the Rust client.
        process = cluster.run_command("call", account, "deposit", "1", "--id", "order")
        answers = {
            "http": (status, body.get("id")),
            "rust": "unresolved" if "unresolved:" in process.stderr else (process.stdout + process.stderr).strip()[:40],
            "typescript": cluster.run_javascript(PROGRAM, account).strip(),
            "current_token": cluster.run_command("call", current, "deposit", "1", "--id", "order").stdout.strip(),
        }
    expected = [(200, "order"), "1", "1", "1"] if IS_CONTROL else [(403, "order"), "unresolved", "UnresolvedError", "1"]
    return list(answers.values()) == expected, f"expected={expected}, got answers={answers}"


run_script(check_promise)
