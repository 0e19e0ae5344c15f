"""Edits of a method that migration steps call must not exhaust max_bundle_bytes.

With --control the deploys edit a method that no step calls. CLASS_COUNT, STEP_COUNT and DEPLOY_COUNT override the size.
"""
import os

from deploy_sequence import build_source
from harness import IS_CONTROL, Cluster, run_script

CLASS_COUNT = int(os.environ.get("CLASS_COUNT", 20))
STEP_COUNT = int(os.environ.get("STEP_COUNT", 8))
DEPLOY_COUNT = int(os.environ.get("DEPLOY_COUNT", 20))


def build_application(revision, version=STEP_COUNT + 1, has_migration=True):
    steps = "".join(f"if (fromVersion < {step}) {{ const peer = this.peer; this.total += await peer.getTotal() + {step}; }}"
                    for step in range(2, STEP_COUNT + 2))
    migration = f"protected async migrate(fromVersion: number) {{ {steps} }}" * has_migration
    classes = [f"""export class Account{index} extends Persistent {{ static version = {version}; total = 0; peer!: Ref<Account0>;
               getTotal() {{ return this.total + {0 if IS_CONTROL or index else revision}; }} {migration} }}""" for index in range(CLASS_COUNT)]
    return "\n".join(classes) + build_source(1, f"getValue() {{ return {revision}; }}")


def check_promise():
    with Cluster(1) as cluster:
        for revision in range(DEPLOY_COUNT):
            if message := cluster.try_deploy(build_application(revision)):
                assert "max_bundle_bytes" in message, message
                print("with higher versions:", cluster.try_deploy(build_application(revision, STEP_COUNT + 2), "--check"))
                print("without any migrate:", cluster.try_deploy(build_application(revision, STEP_COUNT + 2, False), "--check"))
                return False, f"deploy={revision + 1} was refused: {message}"
        return True, f"deploy_count={DEPLOY_COUNT} deploys were accepted"


run_script(check_promise)
