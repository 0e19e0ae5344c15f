"""The first deploy after an upgrade from 0.2.0 must not renumber an enum that only supplies the type of a pending timer's argument.

With --control the unchanged source is deployed first. --first-release upgrades from 0.1.0.
"""
from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

DELAY_SECONDS = 20
MEMBERS = f"""state: unknown = null; scheduleSale() {{ send(getRef(this), {{ delayMs: {DELAY_SECONDS}_000 }}).setState(1); }}
setState(state: State) {{ this.state = state; }} getValue() {{ return this.state; }}"""
SOURCE = 'import { State } from "./types.ts";' + build_source(1, MEMBERS)

run_sequence(SOURCE, ["scheduleSale", "upgradeNode", *[SOURCE] * IS_CONTROL, {"types.ts": "export enum State { Free, Reserved, Sold }"},
                      SOURCE, SOURCE.replace("= state;", "= State[state];"), DELAY_SECONDS + 3],
             "Sold", release_variable=RELEASE_VARIABLE, files={"types.ts": "export enum State { Free, Sold }"})
