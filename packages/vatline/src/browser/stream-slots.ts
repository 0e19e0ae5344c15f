// Shares a browser's six connections to a host among the pages of a site, so that event streams leave some for calls.

const SLOT_COUNT = 4;

/** The part of the Web Locks API that is used. Only a secure context has it. */
interface LockManager {
  request(name: string, options: { ifAvailable: true }, callback: (lock: object | null) => unknown): Promise<unknown>;
}

/** Runs `readStream` while it holds a slot of the host of `url`. Resolves to false if all are taken. */
export async function runWithStreamSlot(url: string, readStream: () => Promise<void>): Promise<boolean> {
  const { navigator, origin } = globalThis as { navigator?: { locks?: LockManager }; origin?: string };
  // A host without an origin has no such limit, and an opaque origin cannot use locks.
  const locks = origin && origin !== "null" ? navigator?.locks : undefined;
  if (!locks) return readStream().then(() => true);
  for (let slot = 0; slot < SLOT_COUNT; slot++) {
    let hasSlot = false;
    await locks.request(`vatline ${new URL(url).origin} ${slot}`, { ifAvailable: true }, (lock) => (hasSlot = lock !== null) && readStream());
    if (hasSlot) return true;
  }
  return false;
}
