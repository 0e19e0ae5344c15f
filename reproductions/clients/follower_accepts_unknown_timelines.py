"""A follower of a timeline that does not exist must get a final error, and a follower of no timeline an empty record.

--control lists one unknown timeline, over HTTP.
"""
from harness import *

PROGRAM = """const client = new vatline.Client(config, { operatorCredential });
const timelines = JSON.parse(process.argv[2]);
const batches = client.followRecord({ timelines, signal: AbortSignal.timeout(5000) });
console.log(await batches.next().then(() => "ok", (error) => error.code));
await client.close();"""


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        codes = []
        for timelines in [[9000]] if IS_CONTROL else [[9000], list(range(9000, 9070)), [1, *range(9000, 9070)]]:
            for skip_to_end in (False, True):
                body = cluster.post_request("record", {"timelines": timelines, "skip_to_end": skip_to_end})[1]
                codes.append(body.get("error", {"code": "ok"})["code"])
            codes += [] if IS_CONTROL else cluster.run_javascript(PROGRAM, json.dumps(timelines)).split()
        empty_status = cluster.post_request("record", {"timelines": [1] if IS_CONTROL else []})[0]
    return (set(codes), empty_status) == ({"invalid_request"}, 200), (
        f"expected only code=invalid_request and empty_status=200, got codes={codes} and empty_status={empty_status}")


run_script(check_promise)
