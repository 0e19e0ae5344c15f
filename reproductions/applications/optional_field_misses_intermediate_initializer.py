"""An idle object misses the initializer of a field that becomes optional again.

With --control the object is called after each deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

METHOD = "getValue() { return this.limit ?? null; }"
STEPS = [build_source(1, "limit: number = 7;" + METHOD), *["touchItem"] * IS_CONTROL, build_source(1, "limit?: number = 7;" + METHOD)]

run_sequence(build_source(1, "limit?: number;" + METHOD), STEPS, 7)
