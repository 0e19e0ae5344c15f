"""A step that copies a maintained property into a stale one must commit.

With --same-name the step computes the value, and both properties have one name. With --control it does neither.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

HAS_SAME_NAME = "--same-name" in sys.argv and not IS_CONTROL
NAME = "total" if HAS_SAME_NAME else "cents"
MEMBERS = ("invoice: { NAME: number; tax: { rate: number; %s } } = { NAME: 5, tax: { rate: 1 } }; "
           "addCent() { this.invoice.NAME++; }").replace("NAME", NAME)
WRITE = f"this.invoice.tax.total = this.invoice.{NAME}{' * this.invoice.tax.rate' * (HAS_SAME_NAME or IS_CONTROL)};"
NEW_MEMBERS = MEMBERS % "total?: number" + f"computeTax() {{ {WRITE} }} getValue() {{ return this.invoice.tax.total; }}"

run_sequence(build_source(1, NEW_MEMBERS), [
    "computeTax", build_source(1, MEMBERS % ""), "addCent", build_source(2, NEW_MEMBERS, WRITE)], 6, allows_refusal=False)
