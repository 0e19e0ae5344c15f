"""The first deploy after an upgrade must accept the unchanged source of an enum with two declarations.

With --ambient --first-release the enum is ambient, and an unrelated object has its names. With --value-import the code uses it.
With --control it has one plain declaration.
"""
import sys

from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

if IS_CONTROL:
    TYPES = "export enum State { Free, Sold, Lost }"
elif "--ambient" in sys.argv:
    TYPES = "export declare const enum State { Free = 0, Sold = 1 }"
else:
    TYPES = "export enum State { Free, Sold } export enum State { Lost = 2 }"
IMPORT = 'import { State } from "./types.ts"; const LOST = State.Lost;' if "--value-import" in sys.argv else 'import type { State } from "./types.ts";'
SOURCE = IMPORT + "const RANKS = { Free: 1, Sold: 0 };" + build_source(1, "state: State = 1; getValue() { return this.state + RANKS.Sold; }")

run_sequence(SOURCE, ["upgradeNode", SOURCE], 1, allows_refusal=False, release_variable=RELEASE_VARIABLE, files={"types.ts": TYPES})
