"""A deploy must not move a rest parameter while a timer is pending.

With --control the parameter that moves is an ordinary one.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

AMOUNTS, BODY = ("first: number, second: number, third?: number", "[first, second]") if IS_CONTROL else ("...amounts: number[]", "amounts")


def build_item(parameter, argument):
    return build_source(1, f"""paid: number[] = []; getValue() {{ return this.paid; }}
      schedulePayment() {{ send(getRef(this), {{ delayMs: 4000 }}).payAmounts({argument} 5, 6); }}
      payAmounts({parameter} {AMOUNTS}) {{ this.paid = {BODY}; }}""")


run_sequence(build_item("invoiceId: number,", "90210,"), ["schedulePayment", build_item("", ""), 6], [5, 6])
