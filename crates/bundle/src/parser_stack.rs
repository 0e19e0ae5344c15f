//! Provides the stack for code that parses and visits the JavaScript of a bundle, which recurses for each operand of a chain.

/// It covers nested statements and brackets, whose depth the engine limits when it loads the code.
const MIN_STACK_BYTES: usize = 16 << 20;
/// An operand has at least 4 bytes of code and source map, and its frames have a few hundred bytes.
const STACK_BYTES_PER_BUNDLE_BYTE: usize = 256;
/// This is 32 times the default stack of the compiler, which visits the same syntax tree.
const MAX_STACK_BYTES: usize = 256 << 20;

/// Runs `task` on a stack that suffices for a bundle of `bundle_bytes`. Only the pages that it uses take memory.
pub(crate) fn run_on_parser_stack<T>(bundle_bytes: usize, task: impl FnOnce() -> T) -> T {
    let stack_bytes = bundle_bytes.saturating_mul(STACK_BYTES_PER_BUNDLE_BYTE).clamp(MIN_STACK_BYTES, MAX_STACK_BYTES);
    stacker::grow(stack_bytes, task)
}
