// The distance of a client from the cluster, as its handshakes show it.

/** A first search takes 8 round trips, for two connections, the placement and a probe. A handshake takes at least 2. */
const HANDSHAKES_PER_OUTAGE = 8;
/** Applies until the first TLS handshake ends, which it must within this time. */
const INITIAL_OUTAGE_DELAY_MS = 5000;

export class HandshakeTimes {
  #hasConnected = false;
  /** The minimum, since a paused node or a lost packet delays only some. */
  #durationMs: number | undefined;

  recordTcpHandshake(): void {
    this.#hasConnected = true;
  }

  /** Records one that has succeeded or failed. `durationMs` includes the TCP handshake. */
  recordTlsHandshake(durationMs: number): void {
    this.#durationMs = Math.min(this.#durationMs ?? durationMs, durationMs);
  }

  /** It takes one round trip, and corrects a handshake that a pause of either side has delayed. */
  recordWelcome(durationMs: number): void {
    this.recordTlsHandshake(2 * durationMs);
  }

  /** Returns how long searches may fail only because of the distance. */
  getMinOutageDelayMs(): number {
    if (this.#durationMs !== undefined) return HANDSHAKES_PER_OUTAGE * this.#durationMs;
    return this.#hasConnected ? INITIAL_OUTAGE_DELAY_MS : 0;
  }
}
