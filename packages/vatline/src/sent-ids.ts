// The caller-chosen ids that this client has sent recently. A call with one of them is a repeat, which no budget limits.

const GENERATION_SIZE = 100_000;

export class SentIds {
  #current = new Set<string>();
  #previous = new Set<string>();

  has(id: string): boolean {
    return this.#current.has(id) || this.#previous.has(id);
  }

  add(id: string): void {
    if (this.#current.size === GENERATION_SIZE) [this.#current, this.#previous] = [new Set(), this.#current];
    this.#current.add(id);
  }

  delete(id: string): void {
    this.#current.delete(id);
  }
}
