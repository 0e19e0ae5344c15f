"""A call on a healthy cluster must commit within its timeout of 10 s, also if the caller's event loop is blocked for 2 s.

--control blocks it for 1 s.
"""
from harness import *

PROGRAM = """
const answer = new vatline.Client(config).getRef(process.argv[2]).deposit(100);
for (const deadline = Date.now() + Number(process.argv[3]); Date.now() < deadline; );
console.log(await answer.then(() => "committed", (error) => `${error.name} ${error.code}: ${error.message}`));
process.exit(0);
"""


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        answer = cluster.run_javascript(PROGRAM, account, 1000 if IS_CONTROL else 2000).strip()
        return answer == "committed", f"expected committed, got {answer}"


run_script(check_promise)
