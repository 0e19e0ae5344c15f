#!/usr/bin/env python3
"""Runs the strict forms of the process fault tests, up to the first that fails.

Environment: VATLINE_BINARY, VATLINE_FAULTS_BINARY (default: vatline-faults beside it), TMPDIR (cluster data),
VATLINE_LOG_DIRECTORY (keeps the histories and the nodes' logs).
"""
import argparse
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, FAULTS_BINARY, run_script

# For each form: the common arguments, those of the control, and those of the strict run.
FORMS = {
    "mixed-rate": ("--faults lose-sequencer,lose-hot-branch --hot-rate 400 --accounts-per-vat 16", "--rate 100", "--rate 400 --strict"),
    "availability": ("--faults lose-majority,lose-directory", "", "--strict"),
    "wide-calls": ("--faults pause-leader,lose-majority --rate 200 --vats 9 --accounts-per-vat 24", "--max-call-accounts 32", "--max-call-accounts 216 --strict"),
}


def run_form(name, options):
    """Returns the failed verdicts."""
    common_arguments, control_arguments, strict_arguments = FORMS[name]
    arguments = f"{common_arguments} {control_arguments if options.control else strict_arguments} --seed {options.seed}".split()
    with tempfile.TemporaryDirectory() as directory:
        cluster_directory = Path(directory) / "cluster"
        result = subprocess.run([FAULTS_BINARY, "local", "--binary", BINARY, "--cluster", cluster_directory, *arguments], stdout=subprocess.PIPE, text=True)
        if log_directory := os.environ.get("VATLINE_LOG_DIRECTORY"):
            shutil.copytree(cluster_directory, f"{log_directory}/{name}-{options.seed}", ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)
    print(f"form={name}\n{result.stdout}")
    failures = re.findall(r".*: [1-9]\d* violation\(s\)", result.stdout)
    assert bool(failures) == bool(result.returncode), f"form={name} ended with exit_code={result.returncode} and no verdict"
    return failures


async def check_product():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--control", action="store_true", help="use the lighter loads and checks")
    options = parser.parse_args()
    for name in options.forms:
        if failures := run_form(name, options):
            return False, f"expected no violation; got {failures} in form={name}"
    return True, f"no violation in forms={options.forms}"


run_script(check_product)
