"""A deploy must not give a nested property another enum with other numbers, also if the field already uses that enum.

With --control the field has no property of that enum before.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

OTHER_TYPE, OTHER_VALUE = ("", "") if IS_CONTROL else ("refund: Status;", "refund: Status.Pending")
ENUMS = "enum PaymentStatus { Pending, Done } enum Status { Done, Pending, Failed }\n"


def build_item(enum_name):
    return ENUMS + build_source(1, f"""order: {{ payment: {enum_name}; {OTHER_TYPE} }} = {{ payment: {enum_name}.Pending, {OTHER_VALUE} }};
      getValue() {{ return {enum_name}[this.order.payment]; }}""")


run_sequence(build_item("PaymentStatus"), [build_item("Status")], "Pending")
