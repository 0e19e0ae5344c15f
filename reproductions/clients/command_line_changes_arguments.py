"""`vatline call` must pass an argument unchanged or refuse it. --control passes ordinary arguments."""
from harness import *

SOURCE = """import { Persistent } from "vatline";
export default class Mirror extends Persistent { echo(value: unknown) { return value; } }"""
CASES = [("[1e300]", [1e300]), ('"a"', "a")] if IS_CONTROL else [
    ("{limit: 1e999}", {"limit": {"$number": "Infinity"}}),
    ('"\\ud83d"', {"$utf16": [55357]}),
    ('{"$serde_json::private::RawValue": "[1]"}', {"$object": [["$serde_json::private::RawValue", "[1]"]]}),
]


def check_promise():
    with Cluster(SOURCE, node_count=1) as cluster:
        changes = {}
        for text, expected in CASES:
            result = cluster.run_command("call", "root", "echo", text, "--json")
            if result.returncode == 0 and (received := json.loads(result.stdout)["result"]) != expected:
                changes[text] = received
        return not changes, f"expected each argument unchanged or refused, got changes={json.dumps(changes)}"


run_script(check_promise)
