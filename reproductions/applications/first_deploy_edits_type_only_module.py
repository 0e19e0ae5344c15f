"""The first deploy after an upgrade from 0.2.0 must not renumber a constant object that supplies the type of a field.

With --control the unchanged source is deployed first. With --exchange-names the values keep their order.
"""
import sys

from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

TYPES = "export const States = { %s } as const; export type State = (typeof States)[keyof typeof States];"
EDITED = "Sold: 0, Free: 1" if "--exchange-names" in sys.argv else "Free: 1, Sold: 0"
SOURCE = 'import { States, type State } from "./types.ts";' + build_source(1, "state: State = 1; getValue() { return true; }")

run_sequence(SOURCE, ["upgradeNode", *[SOURCE] * IS_CONTROL, {"types.ts": TYPES % EDITED}, SOURCE,
                      SOURCE.replace("true", "this.state === States.Sold")],
             True, release_variable=RELEASE_VARIABLE, files={"types.ts": TYPES % "Free: 0, Sold: 1"})
