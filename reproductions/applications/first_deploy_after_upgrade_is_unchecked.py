"""The first deploy after an upgrade from 0.2.0, or with --first-release from 0.1.0, must not misread a stored object.

With --control the unchanged source is deployed first.
"""
from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

SOURCE = "function computeRoyalty(price: number) { return price * 0.1; }\n" + build_source(
    1, "price = 500; royalty: number = computeRoyalty(this.price); getValue() { return this.royalty; }")

run_sequence(build_source(1, "price = 500;"), [SOURCE, "upgradeNode", *[SOURCE] * IS_CONTROL, SOURCE.replace("0.1", "0.2")],
             50, release_variable=RELEASE_VARIABLE)
