"""A migration that converts a renumbered enum must commit, also if an extended enum shares a union without a discriminant with it.

With --intersection that enum is in an intersection. With --control it stays the same, and is in neither.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

GRANT = "{ use: Use; licensee: string }"
OTHER = "" if IS_CONTROL else "& { use: number }" if "--intersection" in sys.argv else "| { use: State; owner: string }"
MEMBERS = f"""terms: {{ state: State; grant: {GRANT} {OTHER} }} = {{ state: State.Sold, grant: {{ use: Use.Film, licensee: "ann" }} }};
getValue() {{ return [State[this.terms.state], Use[this.terms.grant.use]]; }}"""
STEP = "if (fromVersion < 2 && this.terms.state === 1) this.terms.state = State.Sold;"

run_sequence("enum State { Free, Sold } enum Use { Radio, Film }" + build_source(1, MEMBERS),
             ["enum State { Free, Reserved, Sold } enum Use { Radio, Film, Game }" + build_source(2, MEMBERS, STEP)],
             ["Sold", "Film"], allows_refusal=False)
