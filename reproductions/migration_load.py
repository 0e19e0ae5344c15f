#!/usr/bin/env python3
"""Deploys random edits of the `migrations` of a class hierarchy. After each accepted one, every object must have run each new function once, in order."""
import argparse
import asyncio
import collections
import copy
import random

import harness
from harness import run_script, start_cluster

parser = argparse.ArgumentParser(description=__doc__)
for name, default in dict(seed=1, rounds=6, deploys=14).items():
    parser.add_argument("--" + name, type=int, default=default)
OPTIONS = parser.parse_args()
BASES = {"Base": "Persistent", "Middle": "Base", "Leaf": "Middle", "Sibling": "Base"}
harness.ADDS_QUERY_LISTS = False
list_ancestors = lambda name: [*list_ancestors(BASES[name]), name] if name in BASES else []


def build_source(classes):
    """classes[name] has the `functions` by key, and the declared `version` or None."""
    lines = ['import { Persistent, create, getRef } from "vatline";']
    for name, declaration in classes.items():
        functions = [f'async {key}() {{ await null; this.steps.push("{label}"); }}' if key % 2 else f'{key}() {{ this.steps.push("{label}"); }}'
                     for key, label in random.sample(list(declaration["functions"].items()), len(declaration["functions"]))]
        members = 'static queries = ["getSteps"]; steps: string[] = []; getSteps() { return this.steps; }' * (name == "Base")
        members += f" static migrations = {{ {', '.join(functions)} }};" if functions else f" static version = {declaration['version']};" * bool(declaration["version"])
        lines.append(f"export class {name} extends {BASES[name]} {{ {members} }}")
    return "\n".join(lines) + f"\nexport default class Root extends Persistent {{ async createObjects() {{ return [{', '.join(f'await create({name}, [])' for name in BASES)}]; }} }}"


def edit_classes(classes, number):
    """Returns the edited classes, and the new (class, key, label) in the order in which they must run."""
    edited, added = copy.deepcopy(classes), []
    for name, declaration in edited.items():
        get_version = lambda other: max([*classes[other]["functions"], classes[other]["version"] or 0])
        version, draw = next((get_version(other) for other in reversed(list_ancestors(name)) if get_version(other)), 1), random.random()
        if draw < 0.3:
            for key in random.choice([[version + 1]] * 5 + [[version + 1, version + 2], [max(2, version)], [2]]):
                if key not in declaration["functions"]:
                    declaration["functions"][key] = f"{name}.{key}@{number}"
                    added.append((name, key, declaration["functions"][key]))
        elif draw < 0.45:
            declaration.update(functions={}, version=random.choice([version, version, None]))
    return edited, added


async def check_product():
    random.seed(OPTIONS.seed)
    counts, problems = collections.Counter(), []
    for _ in range(OPTIONS.rounds):
        classes, objects = {name: dict(functions={}, version=None) for name in BASES}, []
        async with start_cluster(build_source(classes), 1) as cluster:
            for number in range(OPTIONS.deploys):
                objects += [(name, reference, []) for name, reference in zip(BASES, await cluster.fetch_result(cluster.root, "createObjects"))]
                edited, added = edit_classes(classes, number)
                exit_code, output, errors = await cluster.deploy_source(build_source(edited), requires_success=False)
                counts["refused" if exit_code else "accepted"] += 1
                if exit_code:
                    continue
                await asyncio.sleep(random.choice([0, 0.3]))
                for name, reference, expected in objects:
                    expected += [label for owner, _, label in added if owner in list_ancestors(name)]
                    reply = await cluster.send_until_final(reference, "getSteps", endpoint=random.choice(["call", "query"]))
                    if reply.result != expected:
                        problems.append(f"class={name} expected={expected} got={reply.result or reply}\n  before={classes}\n  after={edited}")
                        break
                else:
                    classes = edited
                    continue
                break
    print(*problems[:4], sep="\n")
    return not problems, f"expected problem_count=0; got {len(problems)} in deploys={dict(counts)}"


run_script(check_product)
