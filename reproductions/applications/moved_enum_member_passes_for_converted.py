"""A migration that moves a renumbered enum member without converting it must abort, also if it appends the member's new value.

With --control the migration also converts the moved element.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = "states: State[] = [State.Free, State.Sold]; getValue() { return this.states.map((state) => State[state]).join(); }"
STEP = "this.states.shift(); this.states.push(State.Sold);" + "this.states[0] = State.Sold;" * IS_CONTROL

run_sequence("enum State { Free, Sold }" + build_source(1, MEMBERS),
             ["enum State { Free, Reserved, Sold }" + build_source(2, MEMBERS, STEP)], "Sold,Sold", allows_refusal=not IS_CONTROL)
