// The numbering of calls, and the acknowledgements that let the cluster drop their results.
//
// Numbers count from 0 per root timeline. A number that was never proposed and never revealed is used again, so
// refusals leave no gaps in the runs that the root stores.

import { randomBytes } from "node:crypto";

interface RootState {
  nextNumber: number;
  releasedNumbers: number[];
}

export class Session {
  readonly id = randomBytes(16);
  readonly #roots = new Map<number, RootState>();
  readonly #unacknowledged = new Map<number, number[]>();

  allocateNumber(root: number): number {
    const state = this.#roots.get(root) ?? { nextNumber: 0, releasedNumbers: [] };
    this.#roots.set(root, state);
    return state.releasedNumbers.pop() ?? state.nextNumber++;
  }

  releaseNumber(root: number, number: number): void {
    const state = this.#roots.get(root)!;
    // Calls with invalid tokens must not accumulate state.
    if (state.releasedNumbers.push(number) === state.nextNumber) this.#roots.delete(root);
  }

  queueAcknowledgements(root: number, numbers: number[]): void {
    for (const number of numbers) {
      if (this.#unacknowledged.get(root)?.push(number) === undefined) this.#unacknowledged.set(root, [number]);
    }
  }

  takeAcknowledgements(root: number): number[] {
    const numbers = this.#unacknowledged.get(root) ?? [];
    this.#unacknowledged.delete(root);
    return numbers;
  }

  listUnacknowledgedRoots(): number[] {
    return [...this.#unacknowledged.keys()];
  }
}
