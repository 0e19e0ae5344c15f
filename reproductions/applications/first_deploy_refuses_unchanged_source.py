"""The first deploy after an upgrade must accept the unchanged source.

With --control the current release makes both deploys.
"""
import os

import harness
from deploy_sequence import build_source
from harness import IS_CONTROL, Cluster, run_script

DECLARATIONS = {
    "super.migrate": """export class Base extends Persistent { static version = 2; protected migrate(_version: number) {} }
export class Derived extends Base { static version = 3; protected migrate(version: number) { super.migrate(Math.min(version, 2)); } }""",
    "computed enum member": "const CENTS = 100; export enum Price { Single = CENTS, Album = 10 * CENTS }",
    "negative enum member": "export enum State { Unknown = -1, Sold }",
    "class expression": "export const Tariff = class { #rate = 1; getRate() { return this.#rate; } };",
    "cast of a variable": "export function createGetter() { let getter; (getter as any) = () => 1; return getter; }",
    "tagged template": "export function formatTag() { return String.raw`</script>`; }",
}


def check_promise():
    current_binary, refusals = harness.BINARY, []
    for release, variable in {"0.1.0": "VATLINE_OLD_BINARY", "0.2.0": "VATLINE_PREVIOUS_BINARY"}.items():
        for name, declarations in DECLARATIONS.items():
            harness.BINARY = current_binary if IS_CONTROL else os.path.realpath(os.environ[variable])
            with Cluster(1) as cluster:
                cluster.deploy_source(declarations + build_source(1, ""))
                cluster.kill_node(1)
                harness.BINARY = current_binary
                cluster.start_node(1)
                cluster.wait_until_healthy()
                if cluster.try_deploy(declarations + build_source(1, "")):
                    refusals.append(f"{name} from {release}")
    return not refusals, f"expected no refusal, got refusals={refusals}"


run_script(check_promise)
