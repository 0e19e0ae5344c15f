"""An idle object must not miss a step after release 0.2.0 (VATLINE_PREVIOUS_BINARY) has deployed the version that it skips.

--removed omits the earlier step instead of adding `else if`. --first-release uses 0.1.0 (VATLINE_OLD_BINARY).
With --control the current release deploys all versions.
"""
import sys

from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "price = 5; getValue() { return this.price; }"
FIRST_STEP = "if (fromVersion < 2) this.price *= 10;"
STEPS = ("" if "--removed" in sys.argv else FIRST_STEP + " else ") + "if (fromVersion < 3) this.price *= 100;"

run_sequence(build_source(1, MEMBERS), [build_source(2, MEMBERS, FIRST_STEP), "upgradeNode", build_source(3, MEMBERS, STEPS)], 5000,
             release_variable=None if IS_CONTROL else RELEASE_VARIABLE)
