"""An idle object must get an initializer that release 0.2.0 (VATLINE_PREVIOUS_BINARY) has deployed.

--first-release uses 0.1.0 (VATLINE_OLD_BINARY). With --control the current release deploys all versions.
"""
from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "fee = FEE; getValue() { return this.fee; }"

run_sequence(build_source(1, ""), [
    "const FEE = 25;" + build_source(1, MEMBERS), "upgradeNode",
    "const FEE = 2500;" + build_source(2, MEMBERS, "if (fromVersion < 2) this.fee *= 100;")], 2500,
    release_variable=None if IS_CONTROL else RELEASE_VARIABLE)
