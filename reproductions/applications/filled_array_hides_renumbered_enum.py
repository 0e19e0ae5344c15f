"""A deploy must not renumber an enum whose members fill an array without an annotation.

With --control the field has an annotation.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

ANNOTATION = ": Seat[]" * IS_CONTROL
SOURCE = "enum Seat { %s }\n" + build_source(1, f"seats{ANNOTATION} = new Array(3).fill(Seat.Free); getValue() {{ return Seat[this.seats[0]]; }}")

run_sequence(SOURCE % "Free, Sold", [SOURCE % "Sold, Free"], "Free")
