"""A deploy with --accept-change cannot be repeated if the application uses a library that has state. The control's library has none."""
from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

TEMPLATE = """
import { Persistent } from "vatline";
import { formatName } from "names";
enum Plan { Free, %s }
export default class Site extends Persistent { plan = Plan.Free; getName() { return formatName("a"); } }
"""
STATE = "let callCount = 0; export function countCall() { return ++callCount; }"


async def check_product():
    (directory := WORK_DIRECTORY / "node_modules" / "names").mkdir(parents=True)
    (directory / "package.json").write_text('{"name": "names", "type": "module", "main": "index.js"}')
    (directory / "index.js").write_text("export function formatName(name) { return name.toUpperCase(); }" + STATE * (not IS_CONTROL))
    async with start_cluster(TEMPLATE % "Trial", node_count=1) as cluster:
        (path := WORK_DIRECTORY / "application.ts").write_text(TEMPLATE % "Paid")
        await cluster.run_command("deploy", path, "--accept-change", "Plan")
        exit_code, _, errors = await cluster.run_command("deploy", path, "--accept-change", "Plan", requires_success=False)
    return exit_code == 0, f"expected an accepted repetition; got exit_code={exit_code} {errors.strip()}"


run_script(check_product)
