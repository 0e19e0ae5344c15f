"""The first deploy after an upgrade from 0.2.0 must not renumber a constant object that supplies the type of a field.

With --control the unchanged source is deployed first.
"""
from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

TYPES = "export const States = { Free: %d, Sold: %d } as const; export type State = (typeof States)[keyof typeof States];"
SOURCE = 'import { States, type State } from "./types.ts";' + build_source(1, "state: State = 1; getValue() { return true; }")

run_sequence(SOURCE, ["upgradeNode", *[SOURCE] * IS_CONTROL, {"types.ts": TYPES % (1, 0)}, SOURCE,
                      SOURCE.replace("true", "this.state === States.Sold")],
             True, release_variable=RELEASE_VARIABLE, files={"types.ts": TYPES % (0, 1)})
