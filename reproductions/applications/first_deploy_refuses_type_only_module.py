"""The first deploy after an upgrade from 0.1.0 must accept an unchanged source that imports an enum only as a type.

With --control the source also uses the enum as a value.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = f"state: State = {'State.Sold' if IS_CONTROL else 1}; getValue() {{ return this.state; }}"
SOURCE = 'import { State } from "./types.ts";' + build_source(1, MEMBERS)

run_sequence(SOURCE, ["upgradeNode", SOURCE], 1, allows_refusal=False, release_variable="VATLINE_OLD_BINARY",
             files={"types.ts": "export enum State { Free, Sold }"})
