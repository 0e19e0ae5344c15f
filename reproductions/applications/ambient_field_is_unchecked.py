"""A deploy must compare a field that is declared only with `declare`, or with --interface in a merged interface.

With --control it is an ordinary field.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL


def build_item(field_name):
    methods = f"sell() {{ this.{field_name} = true; }} getValue() {{ return this.{field_name} === true; }}"
    if "--interface" in sys.argv and not IS_CONTROL:
        return f"export interface Item {{ {field_name}?: boolean }}\n" + build_source(1, methods)
    return build_source(1, f"{'' if IS_CONTROL else 'declare'} {field_name}?: boolean; {methods}")


run_sequence(build_item("sold"), ["sell", build_item("isSold")], True)
