// Which node leads each timeline.
//
// Placement is fetched in pages, on demand. The preferred leader is assumed until a node says otherwise. When a leader
// is unknown, unreachable or slow, the waiting requests share one search: a round of probes to the replicas. A probe is
// an empty acknowledgement, which only a leader answers with `done`.
//
// Nodes notify their clients of new addresses, and after the loss of a connection the client fetches the nodes through
// another. So even an idle client stays connected, and knows the successors of the nodes that it has used.

import { createSecureContext } from "node:tls";

import type { ClientConfig } from "./config.js";
import { Connection, type HandshakeSettings } from "./connection.js";
import type { Failure } from "./errors.js";
import { HandshakeTimes } from "./handshake-times.js";
import { encodeAcknowledgement, encodeHello, encodeTopologyRequest, type Response, type Topology } from "./protocol.js";
import { sleep, waitAtMost } from "./timing.js";

const TOPOLOGY_PAGE_SIZE = 1024;
/** The routes without placement that are kept between searches. An invalid token can name any timeline. */
const MAX_UNKNOWN_ROUTE_COUNT = 4096;
/** The time that a topology request waits for one node before it tries the next. */
const TOPOLOGY_NODE_TIMEOUT_MS = 250;
/** A timeline that stays leaderless may have moved, so its placement is fetched again at this interval. */
const TOPOLOGY_REFRESH_INTERVAL_MS = 400;
/** The minimum time between the starts of two searches for one timeline. */
const SEARCH_INTERVAL_MS = 40;
/** The time that a search waits for each of its steps. A later answer still updates the route. */
const SEARCH_STEP_TIMEOUT_MS = 100;
/** The probes of one step share a packet. They end soon unless more than one in this many leaders has moved. */
const PROBES_PER_MOVED_LEADER = 8;
/** A timeline is unavailable after searches have failed for this long. */
const UNAVAILABILITY_DELAY_MS = 1500;
/** The most that one search adds to an outage. Any further time is a stall of this process. */
const MAX_SEARCH_DURATION_MS = 350;
/** For this long, a node that may be cut off is not preferred to those without a connection. */
const AVOIDANCE_DURATION_MS = 5000;
/** An unavailable timeline is searched for this long after its last refusal, so that its recovery is not missed. */
const OUTAGE_MONITOR_DURATION_MS = 60_000;
const OUTAGE_MONITOR_INTERVAL_MS = 250;
/** The first and the longest delay between attempts to fetch the nodes after the loss of a connection. */
const MIN_RECONNECT_DELAY_MS = 10;
const MAX_RECONNECT_DELAY_MS = 1000;
/** A request for one particular node tries a detour if the handshake takes longer. */
const DETOUR_DELAY_MS = 250;
const DETOUR_POLL_INTERVAL_MS = 10;

export class Route {
  readonly timeline: number;
  replicas: Connection[] = [];
  /** Slow requests, which check their route rarely. They are notified once, when another node becomes the leader. */
  readonly observers = new Set<{ advance(): void }>();
  fetchTime = -Infinity;
  /** The node from which `replicas` were fetched. */
  sourceNode: number | undefined;
  search: Promise<void> | undefined;
  nextSearchTime = -Infinity;
  /** Consecutive searches that found no leader, and the time spent in them. */
  outage: { durationMs: number; lastSearchTime: number } | undefined;
  /** Set while `Router.monitorOutage` is running. */
  monitorDeadline: number | undefined;

  #leader: Connection | undefined;

  constructor(timeline: number) {
    this.timeline = timeline;
  }

  get leader(): Connection | undefined {
    return this.#leader;
  }

  set leader(leader: Connection | undefined) {
    if (leader !== undefined && leader !== this.#leader) {
      for (const observer of this.observers) queueMicrotask(() => observer.advance());
      this.observers.clear();
    }
    this.#leader = leader;
  }

  confirmLeader(leader: Connection): void {
    this.leader = leader;
    this.outage = undefined;
  }

  /** Has no effect if a request has found a leader meanwhile. */
  extendOutage(startTime: number): void {
    if (this.outage) this.recordFailedSearch(startTime);
  }

  recordFailedSearch(startTime: number): void {
    let { durationMs = 0, lastSearchTime = startTime } = this.outage ?? {};
    // The timeline may have had a leader since the last search.
    if (startTime >= lastSearchTime + UNAVAILABILITY_DELAY_MS) [durationMs, lastSearchTime] = [0, startTime];
    const now = performance.now();
    durationMs += Math.min(now - lastSearchTime, MAX_SEARCH_DURATION_MS);
    this.outage = { durationMs, lastSearchTime: now };
  }
}

export class Router {
  readonly #handshakeSettings: HandshakeSettings;
  readonly #session: Buffer;
  readonly #connections = new Map<number, Connection>();
  readonly #routes = new Map<number, Route>();
  /** Those of the latest searches that have found no placement. */
  readonly #unknownRoutes: Route[] = [];
  /** The fetches in progress, by the first timeline of their page. */
  readonly #fetches = new Map<number, Promise<void>>();
  /** Those for which `#checkRoutes` is running. */
  readonly #checkedConnections = new Set<Connection>();
  /** For the nodes whose placement has not led to a leader. */
  readonly #avoidanceDeadlines = new Map<number, number>();
  #nextNodeIndex: number;
  #needsNodes = false;
  #isFetchingNodes = false;
  isClosed = false;

  constructor(config: ClientConfig, session: Buffer, operatorCredential: string | undefined) {
    const secureContext = createSecureContext({ ca: config.ca_certificate, minVersion: "TLSv1.3" });
    this.#handshakeSettings = { secureContext, hello: encodeHello(operatorCredential), handshakeTimes: new HandshakeTimes() };
    this.#session = session;
    // Clients start at different seeds.
    this.#nextNodeIndex = session.readUInt16LE();
    for (const { id, address } of config.seeds) this.#getOrCreateConnection(id, address).seedAddress = address;
  }

  getRoute(timeline: number): Route {
    if (!this.#routes.has(timeline)) this.#routes.set(timeline, new Route(timeline));
    return this.#routes.get(timeline)!;
  }

  getConnection(node: number): Connection | undefined {
    return this.#connections.get(node);
  }

  /** Returns a node that is ready and not avoided, or else each node in turn. */
  chooseConnection(): Connection {
    const connections = [...this.#connections.values()];
    const isAvoided = (node: number) => performance.now() < (this.#avoidanceDeadlines.get(node) ?? 0);
    const ready = connections.filter(({ isReady, node }) => isReady && !isAvoided(node));
    const candidates = ready.length > 0 ? ready : connections;
    return candidates[this.#nextNodeIndex++ % candidates.length]!;
  }

  /** Returns whether the node of `connection` is ready, directly or through another node. */
  async connectToNode(connection: Connection): Promise<boolean> {
    if (connection.isReady) return true;
    const handshake = connection.connect();
    if (await waitAtMost(DETOUR_DELAY_MS, handshake)) return true;
    const relays = [...this.#connections.values()].filter(({ isReady, hasDetour }) => isReady && !hasDetour);
    if (relays.length === 0) return handshake;
    // A relay can have a cut link too.
    const detourEnd = connection.runDetour(relays[Math.floor(Math.random() * relays.length)]!).then(() => true);
    while (!connection.isReady) {
      if (await waitAtMost(DETOUR_POLL_INTERVAL_MS, detourEnd)) return handshake;
    }
    return true;
  }

  /** Tries once to learn the addresses of all nodes. */
  fetchNodes(): Promise<void> {
    return this.#fetchPage(this.chooseConnection(), 0, 0);
  }

  /** Returns true after a long outage, according to a search that ended after `time` or just before it. */
  isUnavailable(route: Route, time: number): boolean {
    const { durationMs = 0, lastSearchTime = 0 } = route.outage ?? {};
    const delayMs = Math.max(UNAVAILABILITY_DELAY_MS, this.#handshakeSettings.handshakeTimes.getMinOutageDelayMs());
    return durationMs >= delayMs && lastSearchTime + SEARCH_STEP_TIMEOUT_MS >= time;
  }

  findLeader(timeline: number): number | undefined {
    return this.#routes.get(timeline)?.leader?.node;
  }

  /** Drops the route of a timeline that does not exist, so that invalid tokens do not accumulate state. */
  forgetUnknownRoute(route: Route): void {
    if (route.replicas.length === 0) this.#routes.delete(route.timeline);
  }

  /** Records that `connection` does not lead the timeline of `route`, and names `hint` instead. */
  redirectRoute(route: Route, connection: Connection, hint: number | undefined): void {
    if (route.leader !== connection) return;
    route.leader = hint === undefined || hint === connection.node ? undefined : this.#connections.get(hint);
    if (route.leader !== undefined && !this.#checkedConnections.has(connection)) void this.#checkRoutes(connection);
  }

  /**
   * Probes other timelines of a node that has passed one on. Leaderships mostly move together, and a node that gives them
   * up because it is slow would otherwise delay one request for each.
   */
  async #checkRoutes(connection: Connection): Promise<void> {
    const checkRoute = async (route: Route) => {
      const response = await connection.exchange(encodeAcknowledgement(route.timeline, this.#session, []));
      const hasMoved = response?.type === "not_leader" && response.leader !== undefined;
      if (hasMoved) this.redirectRoute(route, connection, response.leader);
      return hasMoved;
    };
    this.#checkedConnections.add(connection);
    const routes = [...this.#routes.values()].filter(({ leader }) => leader === connection);
    for (let movedCount = 1; movedCount > 0; ) {
      const results = await Promise.all(routes.splice(-movedCount * PROBES_PER_MOVED_LEADER).map(checkRoute));
      movedCount = results.filter(Boolean).length;
    }
    this.#checkedConnections.delete(connection);
  }

  /** Returns a node's rejection of this client if there is one, and otherwise the state of each replica. */
  describeOutage(route: Route): Failure {
    const connections = route.replicas.length > 0 ? route.replicas : [...this.#connections.values()];
    const failed = connections.filter(({ error }) => error !== undefined).slice(0, 5);
    const causes = failed.map(({ node, address, error }) => `; node=${node} at ${address}: ${error}`);
    const message = `timeline=${route.timeline} has no reachable leader${causes.join("")}`;
    return failed.find(({ rejection }) => rejection)?.rejection ?? { code: "timeline_unavailable", message };
  }

  /** Joins the search for the leader, starting one if there is none. The result never rejects. */
  joinSearch(route: Route): Promise<void> {
    route.search ??= this.#searchLeader(route).finally(() => this.#endSearch(route));
    return route.search;
  }

  /** Also drops an old route without placement, which a request that was abandoned before its refusal has left. */
  #endSearch(route: Route): void {
    route.search = undefined;
    if (route.replicas.length > 0 || this.#unknownRoutes.push(route) <= MAX_UNKNOWN_ROUTE_COUNT) return;
    const oldest = this.#unknownRoutes.shift()!;
    if (oldest.search === undefined && this.#routes.get(oldest.timeline) === oldest) this.forgetUnknownRoute(oldest);
  }

  /**
   * Like `joinSearch`, after `node` has found no majority for the timeline. That node may be cut off, and the replicas that
   * this client knows may all have been replaced, so it also asks another node for the placement.
   */
  async searchAfterRefusal(route: Route, node: number): Promise<void> {
    this.#avoidanceDeadlines.set(node, performance.now() + AVOIDANCE_DURATION_MS);
    const [knownReplicas, firstTimeline] = [route.replicas, route.timeline - (route.timeline % TOPOLOGY_PAGE_SIZE)];
    const isSuspect = route.sourceNode === node || route.fetchTime + TOPOLOGY_REFRESH_INTERVAL_MS < performance.now();
    let source = this.chooseConnection();
    // Without another ready node, the choices rotate.
    if (source.node === node) source = this.chooseConnection();
    if (isSuspect && source.node !== node && !this.#fetches.has(firstTimeline)) {
      this.#fetches.set(firstTimeline, this.#fetchPage(source, firstTimeline).finally(() => this.#fetches.delete(firstTimeline)));
    }
    const fetch = this.#fetches.get(firstTimeline);
    await Promise.all([this.joinSearch(route), fetch && waitAtMost(SEARCH_STEP_TIMEOUT_MS, fetch)]);
    if (route.replicas.some((replica) => !knownReplicas.includes(replica))) await this.#probeReplicas(route);
  }

  /**
   * Keeps searching for the leader without requests. Only an unbroken series of searches shows that a later lack of a leader is
   * the same outage, and not a failover. It does not keep the process alive.
   */
  async monitorOutage(route: Route): Promise<void> {
    const isRunning = route.monitorDeadline !== undefined;
    route.monitorDeadline = performance.now() + OUTAGE_MONITOR_DURATION_MS;
    if (isRunning) return;
    while (route.outage && performance.now() < route.monitorDeadline && !this.isClosed) {
      const [startTime, responses] = [performance.now(), [] as (Response | undefined)[]];
      // A pending TCP connect would keep the process alive.
      for (const replica of route.replicas.filter(({ isReady, hasDetour }) => isReady && !hasDetour)) {
        const probe = replica.exchange(encodeAcknowledgement(route.timeline, this.#session, []));
        void probe.then((response) => {
          responses.push(response);
          if (response?.type === "done") route.confirmLeader(replica);
        });
      }
      await sleep(OUTAGE_MONITOR_INTERVAL_MS, undefined, { ref: false });
      const isLeaderless = responses.every((response) => response?.type === "not_leader" && response.leader === undefined);
      if (responses.length === 0 || !isLeaderless) break;
      route.extendOutage(startTime);
    }
    route.monitorDeadline = undefined;
  }

  close(): void {
    this.isClosed = true;
    for (const connection of this.#connections.values()) connection.close();
  }

  #getOrCreateConnection(node: number, address: string): Connection {
    const connection =
      this.#connections.get(node) ??
      new Connection(node, address, this.#handshakeSettings, {
        handleNodes: (nodes) => this.#applyNodes(nodes),
        handleDisconnect: () => void this.#refreshNodes(),
      });
    this.#connections.set(node, connection);
    return connection;
  }

  #applyNodes(nodes: Topology["nodes"]): void {
    for (const { id, address } of nodes) {
      const connection = this.#getOrCreateConnection(id, address);
      // A seed keeps the address that works for this client, until it fails or the node moves. Then both are tried.
      const hasMoved = (connection.advertisedAddress ?? address) !== address;
      if (hasMoved || connection.error !== undefined) connection.address = address;
      connection.advertisedAddress = address;
    }
  }

  /** Tries until a node answers. It does not keep the process alive. */
  async #refreshNodes(): Promise<void> {
    this.#needsNodes = true;
    if (this.#isFetchingNodes) return;
    this.#isFetchingNodes = true;
    for (let delayMs = MIN_RECONNECT_DELAY_MS; this.#needsNodes && !this.isClosed; delayMs *= 1.5) {
      const connection = this.chooseConnection();
      // A pending TCP connect keeps the process alive in spite of `unref`, so attempts must not overlap.
      if (await connection.connect()) await this.#fetchPage(connection, 0, 0);
      await sleep(Math.min(delayMs, MAX_RECONNECT_DELAY_MS), undefined, { ref: false });
    }
    this.#isFetchingNodes = false;
  }

  async #searchLeader(route: Route): Promise<void> {
    if (route.nextSearchTime > performance.now()) await sleep(route.nextSearchTime - performance.now());
    const startTime = performance.now();
    const hadReadyLeader = route.leader?.isReady ?? false;
    await this.#refreshPlacement(route);
    // A node that has failed is probed together with the other replicas, so that its timeout delays no search.
    const leader = route.leader?.error === undefined ? route.leader : undefined;
    if (!hadReadyLeader && leader && (await waitAtMost(SEARCH_STEP_TIMEOUT_MS, leader.connect()))) {
      // Only the connection was missing.
      if (route.outage === undefined && route.replicas.length > 0) return;
    }
    const hasFoundLeader = await this.#probeReplicas(route);
    route.nextSearchTime = startTime + SEARCH_INTERVAL_MS;
    const isLeaderOnlySlow = hadReadyLeader && route.leader?.isReady;
    if (!hasFoundLeader && !isLeaderOnlySlow) route.recordFailedSearch(startTime);
  }

  /** Fetches the placement if it is unknown or suspect, and waits for it only if it is unknown. */
  async #refreshPlacement(route: Route): Promise<void> {
    const isOld = (time: number) => time + TOPOLOGY_REFRESH_INTERVAL_MS < performance.now();
    const isSuspect = route.outage !== undefined && isOld(route.outage.lastSearchTime - route.outage.durationMs);
    if (!isOld(route.fetchTime) || (route.replicas.length > 0 && !isSuspect)) return;
    const firstTimeline = route.timeline - (route.timeline % TOPOLOGY_PAGE_SIZE);
    if (!this.#fetches.has(firstTimeline)) {
      const connection = this.chooseConnection();
      const fetch = this.#fetchPage(connection, firstTimeline).finally(() => {
        this.#fetches.delete(firstTimeline);
        if (route.replicas.length > 0 && route.outage === undefined) return;
        this.#avoidanceDeadlines.set(connection.node, performance.now() + AVOIDANCE_DURATION_MS);
        // The node may reach replicas that this client does not.
        for (const replica of route.replicas) void replica.runDetour(connection);
      });
      this.#fetches.set(firstTimeline, fetch);
    }
    if (route.replicas.length > 0) return;
    await waitAtMost(SEARCH_STEP_TIMEOUT_MS, this.#fetches.get(firstTimeline)!);
    // Any node can tell whether a token for a timeline without placement is valid.
    if (route.replicas.length === 0) route.leader = [...this.#connections.values()].find(({ isReady }) => isReady);
  }

  /** After a failure, the next search repeats the request. */
  async #fetchPage(connection: Connection, firstTimeline: number, timelineCount = TOPOLOGY_PAGE_SIZE): Promise<void> {
    const fetchTopology = async () => {
      await connection.connect();
      const requestTime = performance.now();
      const response = await connection.exchange(encodeTopologyRequest(firstTimeline, timelineCount));
      if (response?.type === "topology" && !this.isClosed) this.#applyTopology(response.topology, requestTime, connection.node);
    };
    await waitAtMost(TOPOLOGY_NODE_TIMEOUT_MS, fetchTopology());
  }

  #applyTopology({ nodes, firstTimeline, replicas }: Topology, requestTime: number, sourceNode: number): void {
    this.#needsNodes = false;
    this.#applyNodes(nodes);
    for (const [index, nodeIds] of replicas.entries()) {
      if (nodeIds.length === 0) continue;
      const route = this.getRoute(firstTimeline + index);
      const connections = nodeIds.flatMap((node) => this.#connections.get(node) ?? []);
      if (route.replicas.length === 0) route.leader = connections[0];
      route.replicas = connections;
      [route.fetchTime, route.sourceNode] = [requestTime, sourceNode];
    }
  }

  /** Asks the replicas whether they lead the timeline, except for a leader that is ready but slow. */
  async #probeReplicas(route: Route): Promise<boolean> {
    const { leader } = route;
    const candidates = route.replicas.filter((replica) => replica !== leader);
    if (leader && (!leader.isReady || route.outage)) candidates.push(leader);
    const probes = candidates.map((candidate) => this.#probeReplica(route, candidate));
    const firstSuccess = new Promise<boolean>((resolve) => {
      for (const probe of probes) void probe.then((isLeader) => isLeader && resolve(true));
    });
    const result = Promise.race([firstSuccess, Promise.all(probes).then((results) => results.includes(true))]);
    return (await waitAtMost(SEARCH_STEP_TIMEOUT_MS, result)) ?? false;
  }

  async #probeReplica(route: Route, candidate: Connection): Promise<boolean> {
    await candidate.connect();
    const response = await candidate.exchange(encodeAcknowledgement(route.timeline, this.#session, []));
    if (response?.type === "done") route.confirmLeader(candidate);
    if (response?.type === "not_leader" && response.leader !== undefined) {
      // A hint that names a known replica is ignored, since that replica answers for itself.
      const hint = this.#connections.get(response.leader);
      if (hint && !route.replicas.includes(hint)) route.leader = hint;
      // The replica may reach a leader that this client does not.
      if (route.outage) void hint?.runDetour(candidate);
    }
    return response?.type === "done";
  }
}
