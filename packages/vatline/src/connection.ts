// The pipelined connection to one node, and its failure detection.
//
// A request is accepted only while the connection is established and the node answers, so a request that is not
// accepted has provably not been sent. The requests of one event loop iteration share a write.

import { connect, type SecureContext, type TLSSocket } from "node:tls";

import { ByteWriter } from "./bytes.js";
import type { Failure } from "./errors.js";
import type { HandshakeTimes } from "./handshake-times.js";
import { NodeClock } from "./node-clock.js";
import {
  MAX_FRAME_BYTES,
  PING,
  READ_CLOCK,
  decodeResponse,
  decodeWelcome,
  encodeForwardRequest,
  type CallExpiry,
  type Response,
  type Topology,
} from "./protocol.js";
import { sleep, waitAtMost } from "./timing.js";

const CONNECT_TIMEOUT_MS = 5000;
/** The minimum time between a failure and the next attempt to connect. */
const RECONNECT_DELAY_MS = 50;
/** The interval at which a connection with outstanding requests is checked. A silent node is pinged. */
const MONITOR_INTERVAL_MS = 100;
/** A node that is silent for this many checks receives no new request until it answers. */
const SUSPICION_CHECK_COUNT = 4;
/** A node that is silent for this many checks is disconnected, so that a healed network does not wait for TCP. */
const DISCONNECT_CHECK_COUNT = 44;
/** Most responses arrive within this time and two round trips. */
const MIN_LOSS_PROBE_DELAY_MS = 10;
const KEEPALIVE_INTERVAL_MS = 10_000;
/** Writing a chunk of this size counts as activity of the node, since a ping waits behind a large request. */
const WRITE_CHUNK_BYTES = 256 << 10;
/** Up to this many bytes cannot delay a ping for long, even on a slow link. */
const MAX_PROMPT_OUTPUT_BYTES = 16 << 10;
const DETOUR_PING_TIMEOUT_MS = 500;
const DETOUR_IDLE_TIMEOUT_MS = 10_000;

/** Receives `undefined` if the connection is lost first. */
export type ResponseHandler = (response: Response | undefined) => void;

/** The request id of a topology that a node sends unasked, when nodes have joined or moved. */
const NOTIFICATION_REQUEST_ID = 0;

export interface ConnectionObserver {
  handleNodes(nodes: Topology["nodes"]): void;
  /** An established connection has ended. */
  handleDisconnect(): void;
}

/** What the client trusts and presents when it connects. */
export interface HandshakeSettings {
  secureContext: SecureContext;
  hello: Buffer;
  handshakeTimes: HandshakeTimes;
}

export class Connection {
  readonly node: number;
  /** Takes effect at the next attempt to connect. */
  address: string;
  /** The address that the cluster named last. */
  advertisedAddress: string | undefined;
  /** It can be the only address that this client reaches, as with a forwarded port. */
  seedAddress: string | undefined;
  /** Why the node is not ready, unless no attempt to connect has failed yet. */
  error: string | undefined;
  /** The node's reason for rejecting this client. */
  rejection: Failure | undefined;
  lastCommitTime = -Infinity;

  readonly #settings: HandshakeSettings;
  readonly #observer: ConnectionObserver;
  #status: "disconnected" | "connecting" | "ready" | "suspected" | "closed" = "disconnected";
  #socket: TLSSocket | undefined;
  /** One for each address, until the first has finished its TLS handshake and becomes `#socket`. */
  readonly #dialingSockets = new Set<TLSSocket>();
  #handshake = Promise.resolve();
  #finishHandshake = () => {};
  #failureTime = -Infinity;
  #helloTime = 0;
  #output: Buffer[] = [];
  #isWriting = false;
  #input: Buffer[] = [];
  #inputByteCount = 0;
  /** The input needed for the next length prefix or frame. */
  #neededByteCount = 4;
  #nextRequestId = 0;
  #handlers = new Map<number, ResponseHandler>();
  #timer: NodeJS.Timeout | undefined;
  #isMonitoring = false;
  #silentCheckCount = 0;
  /** The bytes that were queued since the connection was last idle. */
  #busyOutputByteCount = 0;
  #lossProbeTimer: NodeJS.Timeout | undefined;
  #isLossProbePending = false;
  #roundTripMs = 0;
  #canForward = false;
  /** Absent for a node of release 0.2.0. */
  #clock: NodeClock | undefined;
  /** A path through another node. It is open while this node answers pings on it. */
  #detour: { relay: Connection; isOpen: boolean; lastRequestTime: number } | undefined;

  constructor(node: number, address: string, settings: HandshakeSettings, observer: ConnectionObserver) {
    this.node = node;
    this.address = address;
    this.#settings = settings;
    this.#observer = observer;
  }

  /** Whether the node answers, directly or on a detour. */
  get isReady(): boolean {
    return this.#status === "ready" || this.hasDetour;
  }

  /** Whether requests now take a detour. */
  get hasDetour(): boolean {
    return this.#status !== "ready" && this.#detour?.isOpen === true;
  }

  /** The connection to which requests are now written: this one or a relay. It is absent unless this node is ready. */
  get firstHop(): Connection | undefined {
    if (this.hasDetour) return this.#detour?.relay;
    return this.isReady ? this : undefined;
  }

  get outstandingCount(): number {
    return this.#handlers.size;
  }

  /** Connects unless the last attempt has just failed, and returns whether the node is ready. */
  async connect(): Promise<boolean> {
    if (this.#status === "disconnected" && performance.now() >= this.#failureTime + RECONNECT_DELAY_MS) this.#open();
    if (!this.isReady) await this.#handshake;
    return this.isReady;
  }

  /** Sends requests through `relay` until the direct connection is ready, the node is silent on that path too, or it is idle. */
  async runDetour(relay: Connection): Promise<void> {
    if (this.#detour || this.rejection || !relay.#canForward) return;
    const detour = (this.#detour = { relay, isOpen: false as boolean, lastRequestTime: performance.now() });
    while (this.#status !== "ready" && relay.#status === "ready") {
      const sendTime = performance.now();
      const pong = await waitAtMost(DETOUR_PING_TIMEOUT_MS, relay.exchange(encodeForwardRequest(this.node, READ_CLOCK)));
      if (pong?.type !== "clock" || performance.now() >= detour.lastRequestTime + DETOUR_IDLE_TIMEOUT_MS) break;
      (this.#clock ??= new NodeClock()).recordReading(pong.timeMs, sendTime);
      detour.isOpen = true;
      await sleep(MONITOR_INTERVAL_MS, undefined, { ref: false });
    }
    this.#detour = undefined;
  }

  /** Queues an encoded request body, or returns false if the node is not ready. */
  sendRequest(body: Buffer, handleResponse: ResponseHandler): boolean {
    if (this.#status !== "ready") return this.#sendOnDetour(body, handleResponse);
    if (this.#output.length === 0) this.#scheduleLossProbe(MIN_LOSS_PROBE_DELAY_MS + 2 * this.#roundTripMs);
    this.#queueRequest(body, handleResponse);
    return true;
  }

  /** Converts the `deadline` of a call that is about to be sent, a value of `performance.now()`. */
  convertDeadline(deadline: number): CallExpiry {
    this.#refreshClock();
    return this.#clock ? { deadlineMs: this.#clock.convertTime(deadline) } : { timeoutMs: Math.max(0, deadline - performance.now()) };
  }

  /** Like `sendRequest`. The result is `undefined` if the node is not ready or the connection is lost. */
  exchange(body: Buffer): Promise<Response | undefined> {
    return new Promise((resolve) => {
      if (!this.sendRequest(body, resolve)) resolve(undefined);
    });
  }

  close(): void {
    this.#disconnect("the client is closed");
    this.#status = "closed";
  }

  /** Asks for the node's clock if a reading is due. */
  #refreshClock(): void {
    const [clock, sendTime] = [this.#clock, performance.now()];
    if (this.#status !== "ready" || !clock || sendTime < clock.refreshTime) return;
    clock.refreshTime = Infinity;
    this.sendRequest(READ_CLOCK, (response) => {
      if (response?.type === "clock") clock.recordReading(response.timeMs, sendTime);
    });
  }

  #sendOnDetour(body: Buffer, handleResponse: ResponseHandler): boolean {
    if (!this.#detour?.isOpen || this.#detour.relay.#status !== "ready") return false;
    this.#detour.lastRequestTime = performance.now();
    // Only requests retry the direct connection, because a pending TCP connect keeps the process alive.
    void this.connect();
    return this.#detour.relay.sendRequest(encodeForwardRequest(this.node, body), handleResponse);
  }

  #open(): void {
    this.#status = "connecting";
    this.#handshake = new Promise((resolve) => (this.#finishHandshake = resolve));
    this.#setTimer(CONNECT_TIMEOUT_MS, () => this.#disconnect(`no handshake within timeout_ms=${CONNECT_TIMEOUT_MS}`));
    this.#dialAddresses();
  }

  #dialAddresses(): void {
    try {
      for (const address of new Set([this.seedAddress ?? this.address, this.address])) this.#dialAddress(address);
    } catch (error) {
      this.#disconnect((error as Error).message);
    }
  }

  #cancelDials(): void {
    for (const socket of this.#dialingSockets) if (socket !== this.#socket) socket.destroy();
    this.#dialingSockets.clear();
  }

  #dialAddress(address: string): void {
    const [separator, startTime] = [address.lastIndexOf(":"), performance.now()];
    const socket = connect({
      host: address.slice(0, separator).replace(/^\[|\]$/g, ""),
      port: Number(address.slice(separator + 1)),
      servername: `node-${this.node}.vatline`,
      secureContext: this.#settings.secureContext,
      rejectUnauthorized: true,
    });
    this.#dialingSockets.add(socket);
    const disconnect = (cause: string) => {
      const isLastDial = this.#dialingSockets.delete(socket) && this.#dialingSockets.size === 0;
      if (isLastDial || socket === this.#socket) this.#disconnect(cause);
    };
    // Only the timers of requests keep the process alive.
    socket.unref().setNoDelay(true);
    socket.on("connect", () => {
      const { handshakeTimes } = this.#settings;
      const recordEnd = () => handshakeTimes.recordTlsHandshake(performance.now() - startTime);
      handshakeTimes.recordTcpHandshake();
      socket.on("secureConnect", recordEnd).on("error", recordEnd);
    });
    socket.on("secureConnect", () => {
      if (!this.#dialingSockets.has(socket)) return;
      if (this.#socket) return this.#disconnect("the node answers only on a new connection");
      this.#socket = socket;
      this.#cancelDials();
      this.#helloTime = performance.now();
      this.#queueFrame([this.#settings.hello]);
    });
    socket.on("error", (error) => disconnect(error.message));
    socket.on("close", () => disconnect("the node closed the connection"));
    socket.on("data", (chunk: Buffer) => {
      try {
        if (socket === this.#socket) this.#handleInput(chunk);
      } catch (error) {
        disconnect(`malformed frame: ${(error as Error).message}`);
      }
    });
  }

  #disconnect(cause: string): void {
    const handlers = [...this.#handlers.values()];
    const wasEstablished = this.#status === "ready" || this.#status === "suspected";
    clearTimeout(this.#timer);
    clearTimeout(this.#lossProbeTimer);
    this.#cancelDials();
    this.#socket?.destroy();
    this.#socket = undefined;
    this.#status = "disconnected";
    this.error = cause;
    this.#failureTime = performance.now();
    this.#handlers.clear();
    [this.#output, this.#isWriting, this.#isMonitoring] = [[], false, false];
    [this.#input, this.#inputByteCount, this.#neededByteCount] = [[], 0, 4];
    this.#finishHandshake();
    for (const handleResponse of handlers) handleResponse(undefined);
    if (wasEstablished) this.#observer.handleDisconnect();
  }

  #queueRequest(body: Buffer, handleResponse: ResponseHandler): void {
    this.#busyOutputByteCount = body.length + (this.#handlers.size > 0 ? this.#busyOutputByteCount : 0);
    this.#handlers.set(++this.#nextRequestId, handleResponse);
    this.#queueFrame([new ByteWriter().writeVarint(this.#nextRequestId).finish(), body]);
    if (!this.#isMonitoring) {
      this.#silentCheckCount = -1;
      this.#checkNode();
    }
  }

  #queueFrame(parts: Buffer[]): void {
    const header = Buffer.allocUnsafe(4);
    header.writeUInt32LE(parts.reduce((byteCount, part) => byteCount + part.length, 0));
    this.#output.push(header, ...parts);
    if (!this.#isWriting) {
      this.#isWriting = true;
      void this.#writeOutput(this.#socket!);
    }
  }

  async #writeOutput(socket: TLSSocket): Promise<void> {
    await new Promise((resolve) => process.nextTick(resolve));
    while (socket === this.#socket && this.#output.length > 0) {
      const output = Buffer.concat(this.#output.splice(0));
      for (let offset = 0; offset < output.length && socket === this.#socket; offset += WRITE_CHUNK_BYTES) {
        await new Promise((resolve) => socket.write(output.subarray(offset, offset + WRITE_CHUNK_BYTES), resolve));
        if (offset + WRITE_CHUNK_BYTES <= output.length) this.#silentCheckCount = -1;
      }
    }
    if (socket === this.#socket) this.#isWriting = false;
  }

  #handleInput(chunk: Buffer): void {
    this.#silentCheckCount = -1;
    if (this.#status === "suspected") {
      [this.#status, this.error] = ["ready", undefined];
      this.#cancelDials();
    }
    this.#input.push(chunk);
    this.#inputByteCount += chunk.length;
    if (this.#inputByteCount < this.#neededByteCount) return;
    const socket = this.#socket;
    let input = this.#input.length === 1 ? chunk : Buffer.concat(this.#input);
    for (;;) {
      this.#neededByteCount = 4 + (input.length < 4 ? 0 : input.readUInt32LE());
      if (this.#neededByteCount - 4 > MAX_FRAME_BYTES) throw new RangeError(`length exceeds ${MAX_FRAME_BYTES} bytes`);
      if (input.length < this.#neededByteCount) break;
      const frame = input.subarray(4, this.#neededByteCount);
      input = input.subarray(this.#neededByteCount);
      this.#handleFrame(frame);
      if (socket !== this.#socket) return;
    }
    [this.#input, this.#inputByteCount] = [input.length === 0 ? [] : [input], input.length];
  }

  #handleFrame(frame: Buffer): void {
    if (this.#status === "connecting") {
      this.#settings.handshakeTimes.recordWelcome(performance.now() - this.#helloTime);
      const { rejection, canForward, timeMs } = decodeWelcome(frame);
      [this.rejection, this.#canForward] = [rejection, canForward];
      this.#clock = timeMs === undefined ? undefined : new NodeClock().recordReading(timeMs, 0);
      if (this.rejection !== undefined) return this.#disconnect(this.rejection.message);
      [this.#status, this.error] = ["ready", undefined];
      this.#checkNode();
      return this.#finishHandshake();
    }
    const { requestId, response } = decodeResponse(frame);
    if (requestId === NOTIFICATION_REQUEST_ID && response.type === "topology")
      return this.#observer.handleNodes(response.topology.nodes);
    if (response.type === "committed") this.lastCommitTime = performance.now();
    if (response.type === "refused" && response.failure.code === "timeout" && this.#clock) this.#clock.refreshTime = 0;
    const handleResponse = this.#handlers.get(requestId);
    this.#handlers.delete(requestId);
    handleResponse?.(response);
  }

  /**
   * TCP repeats the last packet of either side only after 200 ms, but an earlier one as soon as a later one has arrived.
   * So a ping and its response repair the loss of a request or of a response. After a longer time, `#checkNode` pings.
   */
  #scheduleLossProbe(delayMs: number): void {
    clearTimeout(this.#lossProbeTimer);
    const sendProbe = () => {
      if (this.#handlers.size === 0) return;
      if (2 * delayMs < MONITOR_INTERVAL_MS) this.#scheduleLossProbe(2 * delayMs);
      if (this.#isLossProbePending) return;
      const sendTime = performance.now();
      this.#isLossProbePending = true;
      this.#queueRequest(PING, () => {
        this.#isLossProbePending = false;
        this.#roundTripMs += (Math.min(performance.now() - sendTime, 2 * this.#roundTripMs + 4) - this.#roundTripMs) / 4;
      });
    };
    this.#lossProbeTimer = setTimeout(sendProbe, Math.min(delayMs, MONITOR_INTERVAL_MS)).unref();
  }

  /** Counts checks instead of reading a clock, so that a stall of this process is not attributed to the node. */
  #checkNode(): void {
    const ping = () => {
      this.#queueRequest(PING, () => {});
      this.#refreshClock();
    };
    this.#isMonitoring = this.#handlers.size > 0;
    if (!this.#isMonitoring) return this.#setTimer(KEEPALIVE_INTERVAL_MS, ping);
    this.#setTimer(MONITOR_INTERVAL_MS, () => this.#checkNode());
    this.#silentCheckCount++;
    if (this.#silentCheckCount === 1) ping();
    if (this.#silentCheckCount === SUSPICION_CHECK_COUNT) {
      [this.#status, this.error] = ["suspected", "no answer to a ping"];
      // A process that was frozen, as a serverless function is, can have lost the connection without a reset.
      if (this.#busyOutputByteCount <= MAX_PROMPT_OUTPUT_BYTES) this.#dialAddresses();
    }
    if (this.#silentCheckCount === DISCONNECT_CHECK_COUNT) this.#disconnect("no answer to a ping");
  }

  #setTimer(delayMs: number, callback: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs).unref();
  }
}
