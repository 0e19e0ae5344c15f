"""The first deploy after an upgrade from 0.2.0 must not exchange the labels of a stored tuple.

With --control the unchanged source is deployed first.
"""
from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

SOURCE = build_source(1, "terms: [price: number, fee: number] = [500, 5]; getValue() { return this.terms[0]; }")
RELABELED_SOURCE = SOURCE.replace("price: number, fee: number", "fee: number, price: number")

run_sequence(SOURCE, ["upgradeNode", *[SOURCE] * IS_CONTROL, RELABELED_SOURCE, RELABELED_SOURCE.replace("terms[0]", "terms[1]")],
             500, release_variable=RELEASE_VARIABLE)
