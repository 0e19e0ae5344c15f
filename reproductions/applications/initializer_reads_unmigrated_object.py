"""A new initializer must not commit a value that it derives from a field that the object has yet to migrate.

It reads the field without naming it. With --compound it names the field, and a step only adds to its result. With --control it only names the field.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

IS_COMPOUND = "--compound" in sys.argv
READ = "this.price" if IS_CONTROL or IS_COMPOUND else "Object.values(this)[0]"
STEP = f"if (fromVersion < 2) {{ this.price *= 100; {'this.deposit += 0;' * IS_COMPOUND} }}"

run_sequence(build_source(1, "price = 7;"), [build_source(2, f"price = 700; deposit: number = {READ} * 2; getValue() {{ return this.deposit; }}", STEP)], 1400)
