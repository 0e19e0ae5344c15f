"""A migration that converts a renumbered enum must commit, also if another enum of the same field gains a member.

With --control the other enum stays the same. With --remedy the migration also assigns the field to itself.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = """terms: { state: State; use: Use } = { state: State.Sold, use: Use.Film };
getValue() { return [State[this.terms.state], Use[this.terms.use]]; }"""
STEP = "if (this.terms.state === 1) this.terms.state = State.Sold;" + "this.terms = this.terms;" * ("--remedy" in sys.argv)
NEW_ENUMS = "enum State { Free, Reserved, Sold } enum Use { Radio, Film%s }" % ("" if IS_CONTROL else ", Game")

run_sequence("enum State { Free, Sold } enum Use { Radio, Film }" + build_source(1, MEMBERS),
             [NEW_ENUMS + build_source(2, MEMBERS, f"if (fromVersion < 2) {{ {STEP} }}")], ["Sold", "Film"], allows_refusal=False)
