"""An idle object must get a computed initializer that release 0.1.0 (VATLINE_OLD_BINARY) has deployed.

With --control the object is called before the initializer changes.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

SOURCE = build_source(1, "price = 500; royalty = this.price * 0.1; getValue() { return this.royalty; }")

run_sequence(build_source(1, "price = 500;"), [SOURCE, "upgradeNode", SOURCE, *["touchItem"] * IS_CONTROL, SOURCE.replace("0.1", "0.2")],
             50, release_variable="VATLINE_OLD_BINARY")
