"""A migration that leaves the old value of a renumbered enum member must abort, also if it moves the value or its write is undone.

With --control the migration also converts the value.
"""
from deploy_sequence import build_source
from harness import IS_CONTROL, Cluster, run_script

TRIED_STEP = "await tryCall(getRef(this)).convertAndFail();"
# The declaration of the field `$`, an expression that must stay true, a step that does not convert it, and one that does.
CASES = {
    "array": (": State[] = [State.Free, State.Sold]", "$[0] === State.Sold", "$.shift();", "$[0] = State.Sold;"),
    "set": ("= new Set<State>([State.Free, State.Sold])", "$.has(State.Sold)", "$.delete(State.Free);", "$.delete(1); $.add(State.Sold);"),
    "map": ("= new Map<number, State>([[7, State.Free], [8, State.Sold]])", "$.get(8) === State.Sold", "$.delete(7);", "$.set(8, State.Sold);"),
    "record": (": Partial<Record<State, number>> = { [State.Sold]: 5 }", "$[State.Sold] === 5", "$[State.Free] = 0;", "$[State.Sold] = $[1]; $[1] = 0;"),
    "tried call": (": State = State.Sold", "$ === State.Sold", TRIED_STEP, "$ = State.Sold;"),
}


def check_promise():
    differences = {}
    for name, (declaration, condition, partial_step, step) in CASES.items():
        members = f"states {declaration}; isSold() {{ return {condition}; }}"
        migration = f"convertAndFail() {{ {step} throw new Error(); }} protected async migrate() {{ {partial_step} {step * IS_CONTROL} }}"
        with Cluster(1) as cluster:
            cluster.deploy_source("enum State { Free, Sold }" + build_source(1, members).replace("$", "this.states"))
            item = cluster.fetch_result(cluster.root, "createItem")
            cluster.deploy_source("enum State { Free, Reserved, Sold }" + build_source(2, members + migration).replace("$", "this.states"))
            reply = cluster.call_method(item, "isSold")
            if not reply.result and (IS_CONTROL or reply.code != "invalid_value"):
                differences[name] = str(reply)
    return not differences, f"expected true or invalid_value, got differences={differences}"


run_script(check_promise)
