// Waits and iterations that an `AbortSignal` ends. It uses no module of Node.js.

/** Resolves to what `start` passes to its callback, or to `undefined` after `timeoutMs` or when `signal` is aborted. */
export function waitForCallback<Result>(
  timeoutMs: number,
  signal: AbortSignal,
  start: (finish: (result?: Result) => void) => void,
): Promise<Result | undefined> {
  return new Promise((resolve) => {
    if (signal.aborted) return resolve(undefined);
    const cancel = () => finish();
    const timer = timeoutMs === Infinity ? undefined : setTimeout(cancel, timeoutMs);
    const finish = (result?: Result) => {
      clearTimeout(timer);
      signal.removeEventListener("abort", cancel);
      resolve(result);
    };
    signal.addEventListener("abort", cancel);
    start(finish);
  });
}

export function sleepUnlessAborted(durationMs: number, signal: AbortSignal): Promise<void> {
  return waitForCallback(durationMs, signal, () => {});
}

/** Returns the delay after consecutive failures. It doubles from about 20 ms to about 1 s. */
export function computeRetryDelay(failureCount: number): number {
  return Math.min(10 * 2 ** failureCount, 1000) * (0.75 + Math.random() / 2);
}

/**
 * Iterates over `generate`, whose signal is aborted by `outerSignal` or by `return`. A plain generator would delay `return` until
 * its next value.
 */
export function iterateUntilAborted<Value>(
  outerSignal: AbortSignal | undefined,
  generate: (signal: AbortSignal) => AsyncIterable<Value>,
): AsyncIterableIterator<Value> {
  const controller = new AbortController();
  const abort = () => controller.abort();
  const values = (async function* () {
    if (outerSignal?.aborted) return;
    outerSignal?.addEventListener("abort", abort);
    try {
      yield* generate(controller.signal);
    } finally {
      outerSignal?.removeEventListener("abort", abort);
    }
  })();
  return {
    next: () => values.next(),
    return() {
      abort();
      return values.return();
    },
    [Symbol.asyncIterator]() {
      return this;
    },
  };
}
