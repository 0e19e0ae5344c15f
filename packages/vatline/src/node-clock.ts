// Estimates a node's clock, in which each copy of a call states its deadline.
//
// The estimate is a lower bound while both clocks advance equally. One that is too low costs only time: the node refuses the
// copy, and the client reads the clock and sends the call again.

const REFRESH_INTERVAL_MS = 10_000;

export class NodeClock {
  /** When the next reading is due. */
  refreshTime = 0;
  /** The node's time less `performance.now()`. */
  #offsetMs = -Infinity;

  /** The node has read `timeMs` between `sendTime` and now. So a delayed response does not move the estimate. */
  recordReading(timeMs: number, sendTime: number): this {
    const now = performance.now();
    this.#offsetMs = Math.max(Math.min(this.#offsetMs, timeMs + 1 - sendTime), timeMs - now);
    this.refreshTime = now + REFRESH_INTERVAL_MS;
    return this;
  }

  convertTime(time: number): number {
    return Math.max(0, Math.ceil(time + this.#offsetMs));
  }
}
