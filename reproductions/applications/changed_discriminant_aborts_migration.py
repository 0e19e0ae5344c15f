"""A migration that converts each renumbered enum member must commit, also if it changes the discriminant of an element.

With --control it changes no discriminant.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = """deals: ({ kind: "open"; state: State } | { kind: "closed"; state: State })[] =
  [{ kind: "open", state: State.Sold }, { kind: "open", state: State.Void }];
  getValue() { return this.deals.map((deal) => State[deal.state]); }"""
CLOSE = "" if IS_CONTROL else 'if (deal.state === State.Void) deal.kind = "closed";'
STEP = f"for (const deal of this.deals) {{ if (deal.state > 0) deal.state++; {CLOSE} }}"

run_sequence("enum State { Free, Sold, Void }" + build_source(1, MEMBERS),
             ["enum State { Free, Reserved, Sold, Void }" + build_source(2, MEMBERS, STEP)], ["Sold", "Void"], allows_refusal=False)
