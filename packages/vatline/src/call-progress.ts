// What the copies of a call may have done. All calls of a client with one key share it, so that none of them is refused
// while another can commit.

import { createHash } from "node:crypto";

import type { Token } from "./token.js";

const GENERATION_SIZE = 100_000;
const ABANDONED_BITMAP_BYTES = 2 << 20;

export class CallProgress {
  /** The calls whose `send` is in progress. */
  senderCount = 0;
  outstandingCount = 0;
  /** A copy was answered, interrupted, lost, or abandoned while outstanding. */
  mayBeProposed = false;
  isAnswered = false;

  get mayHaveEffect(): boolean {
    return this.mayBeProposed || this.outstandingCount > 0;
  }
}

/** The progress of keyed calls. An answered key is kept for one to two generations, and one without an answer forever. */
export class SentKeys {
  #current = new Map<string, CallProgress>();
  #previous = new Map<string, CallProgress>();
  /** Has a bit set for each older key that may commit. A collision turns a refusal into a timeout, which is safe. */
  #abandonedBitmap: Uint8Array | undefined;

  getProgress({ timeline, object }: Token, key: string): CallProgress {
    const scopedKey = [timeline, Buffer.from(object).toString("base64"), key].join("/");
    if (this.#current.size === GENERATION_SIZE) this.#startGeneration();
    const progress = this.#current.get(scopedKey) ?? this.#previous.get(scopedKey) ?? this.#createProgress(scopedKey);
    this.#previous.delete(scopedKey);
    this.#current.set(scopedKey, progress);
    return progress;
  }

  #createProgress(scopedKey: string): CallProgress {
    const progress = new CallProgress();
    if (this.#abandonedBitmap) {
      const { index, mask } = locateBit(scopedKey);
      progress.mayBeProposed = (this.#abandonedBitmap[index]! & mask) !== 0;
    }
    return progress;
  }

  #startGeneration(): void {
    for (const [scopedKey, progress] of this.#previous) {
      if (progress.senderCount > 0) {
        this.#current.set(scopedKey, progress);
      } else if (progress.mayHaveEffect && !progress.isAnswered) {
        const { index, mask } = locateBit(scopedKey);
        (this.#abandonedBitmap ??= new Uint8Array(ABANDONED_BITMAP_BYTES))[index]! |= mask;
      }
    }
    [this.#current, this.#previous] = [new Map(), this.#current];
  }
}

function locateBit(scopedKey: string): { index: number; mask: number } {
  const hash = createHash("sha256").update(scopedKey).digest().readUInt32LE();
  return { index: (hash >>> 3) % ABANDONED_BITMAP_BYTES, mask: 1 << hash % 8 };
}
