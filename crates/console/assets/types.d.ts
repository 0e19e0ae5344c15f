// The documents of the endpoints, and the interface of a page.

import type { Content } from "./dom.js";

export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };

export interface NodeSummary {
  id: number;
  address: string;
  failure_domain: string;
  state: "joining" | "active" | "dead" | "draining";
  is_reachable: boolean;
  degradation: "slow_network" | "slow_disk" | "stalls" | "cut_links" | "stalled_checkpoint" | "missing_code" | "stalled_uploads" | "full_disk" | null;
  withheld_timeline_count: number;
  replica_count: number;
  /** Empty if the node is reachable. */
  affected_timelines: number[];
  version: string | null;
  leader_count: number | null;
  deploy: number | null;
  memory_bytes: number | null;
  commits_per_second: number | null;
  p99_ms: number | null;
  cpu_core_count: number | null;
}

export interface HistoryPoint {
  time_ms: number;
  rates: Record<
    "single_timeline_commits" | "cross_timeline_commits" | "queries" | "aborts" | "refusals" | "elections",
    number
  >;
  p50_ms: number | null;
  p99_ms: number | null;
  prepared_count: number;
}

export interface ObjectName {
  timeline: number;
  object: string;
  class?: string | null;
  is_facet?: boolean;
}

/** `object` is empty for the lock of a vat's outgoing messages. */
export interface HotObject extends ObjectName {
  fields: string[];
  transaction_count: number;
  transactions_per_second: number;
}

export interface Overview {
  serving_node: number;
  time_ms: number;
  interval_ms: number;
  deploy: number;
  is_closed: boolean;
  is_archive_failing: boolean;
  migration_state: "stable" | "checking" | "backfilling" | "paused" | "unconfirmed";
  lost_timelines: number[];
  cut_links: [number, number][];
  nodes: NodeSummary[];
  timeline_count: number;
  unavailable_timelines: number[];
  under_replicated_timelines: number[];
  leaderless_timeline_count: number;
  moving_timeline_count: number;
  prepared_count: number;
  oldest_prepare_age_ms: number;
  dead_letters: { count: number; is_partial: boolean };
  hot_objects: HotObject[];
  history: HistoryPoint[];
}

export interface Turn {
  timeline: number;
  index: number;
  digest: string;
  /** Nanoseconds since the Unix epoch. */
  timestamp: number;
  root: number;
  object: string;
  method: string;
  error: string | null;
  is_unverified?: true;
}

export interface Change extends ObjectName {
  action:
    | "create"
    | "destroy"
    | "set"
    | "delete"
    | "new_map"
    | "new_list"
    | "move"
    | "create_facet"
    | "revoke_facet"
    | "replace_reference"
    | "revoke_all_facets";
  field?: string;
  /** For `move`, the field that had the collection before the turn. */
  source_field?: string;
  key?: Json;
  value?: Json;
  previous?: Json;
}

/** The turn of the root, with the changes of all participants. */
export interface RecordedTransaction extends Turn {
  kind?: string;
  id?: string;
  source?: number;
  arguments?: Json;
  result?: Json;
  failure?: Json;
  participants?: number[];
  changes: Change[];
  is_truncated?: true;
  missing_timelines?: number[];
}

export interface RecordPage {
  transactions: RecordedTransaction[];
  next: number | null;
  gaps: [firstIndex: number, lastIndex: number][];
  unreachable_nodes: number[];
  error: string | null;
}

export interface Replica {
  node: number;
  /** The node has answered that it has no replica. */
  is_missing: boolean;
  /** `null` if the node did not describe one. */
  state: { learners: number[]; term: number; applied_index: number; turn_count: number; digest: string } | null;
}

export interface Timeline {
  location: { leader: number | null; moving_to?: number[] };
  replicas: Replica[];
  page: { turns: Turn[]; turn_count: number; error: string | null } | null;
}

export interface List<Item> {
  items: Item[];
  is_truncated?: boolean;
  /** The cursor of the next page. */
  next?: string | null;
  unreachable_nodes: number[];
  /** A timeline whose leader did not answer. */
  missing_timeline?: number | null;
}

export interface PhaseTotals {
  call_count: number;
  phase_ns: number[];
}

export interface MethodSums {
  failure_count: number;
  conflict_count: number;
  /** Each key is a lower bound of the duration in microseconds. */
  buckets: Record<string, PhaseTotals>;
}

export interface MethodReport {
  methods: Record<string, MethodSums>;
  /** Identifies the processes that have answered. */
  processes: string;
  unreachable_nodes: number[];
}

export interface PreparedAttempt {
  age_ms: number;
  prepared_timelines: number[];
  participants: number[];
  acceptors: number[];
}

export interface DeadLetter extends ObjectName {
  id: string;
  source: number;
  method: string;
  /** `null` if they are too large. */
  arguments: Json[] | null;
  failure: { code: string; message: string; stack: string | null; name?: string; data?: unknown };
  wall_time_ms: number;
}

export interface StoredObject {
  class: string;
  version: number;
  deploy: number;
  fields: Json;
  /** The names of the fields that hold a Counter or a collection. */
  attachments: Json[];
}

export interface EntryPage {
  entries: [Json, Json][];
  next?: string;
}

export interface PageContext {
  overview: Overview;
  /** The segments of the location after the page's name. */
  path: string[];
  query: URLSearchParams;
  /** Loads the page again, and shows `notice` above it until the next navigation. */
  reloadPage: (notice: Content) => void;
}

export type RenderPage = (context: PageContext) => Content | Promise<Content>;
