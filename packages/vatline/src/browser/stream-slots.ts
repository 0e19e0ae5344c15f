// Shares a browser's six connections to a host among the pages of a site, so that event streams leave some for calls.

const SLOT_COUNT = 4;

/** The part of the Web Locks API that is used. Only a secure context has it. */
interface LockManager {
  request(name: string, options: { ifAvailable: true }, callback: (lock: object | null) => unknown): Promise<unknown>;
}

/** Runs `readStream` while it holds a slot of the host of `url`. Resolves to false if all are taken. */
export async function runWithStreamSlot(url: string, readStream: () => Promise<void>): Promise<boolean> {
  const { navigator, origin } = globalThis as { navigator?: { locks?: LockManager }; origin?: string };
  // A host without an origin has no such limit.
  const locks = origin ? navigator?.locks : undefined;
  if (!locks) return readStream().then(() => true);
  for (let slot = 0; slot < SLOT_COUNT; slot++) {
    let hasSlot = false;
    try {
      await locks.request(`vatline ${new URL(url).origin} ${slot}`, { ifAvailable: true }, (lock) => (hasSlot = lock !== null) && readStream());
    } catch (error) {
      if (hasSlot) throw error;
      // The browser denies locks to an opaque origin, and to a site whose cookies are blocked.
      return readStream().then(() => true);
    }
    if (hasSlot) return true;
  }
  return false;
}
