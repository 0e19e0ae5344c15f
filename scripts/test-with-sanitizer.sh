#!/usr/bin/env bash
# Usage: scripts/test-with-sanitizer.sh [TEST_FILTER...]
#
# Runs the engine's tests with AddressSanitizer in the binding and in QuickJS, whose assertions are then enabled too.
# They include the sweep of refused allocations and interrupts in crates/script/src/quickjs/allocation_sweep.rs.
# It needs a nightly toolchain, and a C compiler that accepts -fsanitize=address.
set -euo pipefail
cd "$(dirname "$0")/.."

# The stack limit compares addresses of local variables, which the first check would move to the heap.
export ASAN_OPTIONS=detect_stack_use_after_return=0:${ASAN_OPTIONS:-}
# 1,000 nested calls with instrumented frames exceed the default stack of a test thread.
export RUST_MIN_STACK=$((64 << 20))
export RUSTFLAGS="${RUSTFLAGS:-} -Zsanitizer=address -Cforce-frame-pointers"

run_tests() {
  # An explicit --target keeps the flag away from build scripts.
  cargo +nightly test --locked --package vatline-script \
    --target "$(rustc --print host-tuple)" --target-dir "${CARGO_TARGET_DIR:-target}/sanitizer" "$@"
}

# QuickJS can leak after a failure. The engine's allocator frees such blocks, but the sweep has its own.
ASAN_OPTIONS=detect_leaks=0:$ASAN_OPTIONS run_tests --lib -- "$@"
# The skipped tests assume stack frames of the usual size.
run_tests --test engine -- --skip deep_recursion_fits --skip limits_of_the_inline_lane "$@"
