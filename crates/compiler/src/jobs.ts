// Jobs over a class. The compiler adds these classes to the application, so a job's state is in ordinary objects.
//
// The job is in the root's vat, and creates a cursor in each vat that has objects of the class. A cursor advances in the
// transaction that lists a batch, and sends itself one message for each object of that batch, so each is visited exactly once.
//
// Each step that needs another vat is a timer. Unlike a message, a timer that needs an unavailable vat is tried again later, and
// does not block its channel.
//
// The engine reports a step that has failed to `addFailedSteps`, and stores its dead letter as a message to `retryStep`. It reports
// a discarded dead letter of a visit to `discardVisit`. See `job_notices.rs` of the crate `script`, which lists the steps.

import { Persistent, cancelTimer, destroy, facet, getRef, getRefStatus, send, sendLater, type Ref } from "vatline";
import { authorizeJob, countObjects, createInVat, listObjects, listVats, resolveObject } from "vatline:jobs";
import * as engine from "vatline:jobs";

type JobStatus = "running" | "cancelling" | "cancelled" | "finished";
type JobCall = { className: string; method: string; args: unknown[] };

const MAX_CURSOR_COUNT = 32;
/** The application's own messages within a vat wait for at most this many visits. */
const MAX_BATCH_SIZE = 64;
/** Each cursor has a copy of the call. With a larger one, a transaction creates only one cursor. */
const MAX_SMALL_CALL_BYTES = 32 * 1024;
const DIRECTORY_POLL_INTERVAL_MS = 20;
/** 100 years. */
const RESERVATION_DELAY_MS = 3_155_760_000_000;

class VatlineJob extends Persistent {
  static queries = ["getProgress"];

  private status: JobStatus = "running";
  private succeededCount = 0;
  private failedCount = 0;
  /** Absent once every vat has been selected. */
  private nextVat: number | undefined = 1;
  private isOpeningVats = false;
  /** The number of pending timers of `checkVat`. */
  private awaitedVatCount?: number;
  /** The vats that have objects, and wait until there are fewer cursors. */
  private readyVats?: number[];
  /** It includes those that a pending timer of `openVat` creates. */
  private cursorCount = 0;
  /** The cursors whose batches wait for the rate limit. A timer is pending for the first. */
  private batches: { cursor: Ref<VatlineJobCursor>; size: number }[] = [];
  private nextBatchTimeMs = 0;
  /** The timer that keeps a deploy from changing the method. A job of release 0.4.0 sets it in its next step. */
  private reservationTimer?: string;
  /** The deploy whose signature the reservation protects. An engine of release 0.4.0 does not report it. */
  private reservedDeploy?: number;
  /** The steps of the job and of its cursors that have left a dead letter, and that no retry has completed. */
  private failedStepCount?: number;
  /** That of the latest failed step. */
  private error?: string;

  constructor(
    private call: JobCall,
    private maxPerSecond: number = 10_000,
  ) {
    super();
    authorizeJob(call.className, call.method, call.args);
    if (typeof maxPerSecond !== "number" || !(maxPerSecond >= 0.001)) throw new RangeError(`maxPerSecond=${maxPerSecond} must be at least 0.001`);
    this.reserveMethod();
    this.continueJob();
  }

  createFacet() {
    return facet(this, ["getProgress", "cancelJob"]);
  }

  getProgress() {
    const { status, succeededCount, failedCount, awaitedVatCount, failedStepCount = 0, error } = this;
    if (failedStepCount > 0 && (status === "running" || status === "finished")) return { status: "failed", succeededCount, failedCount, error };
    return { status, succeededCount, failedCount, ...(awaitedVatCount && status === "running" ? { awaitedVatCount } : {}) };
  }

  async cancelJob(): Promise<void> {
    if (this.status !== "running") return;
    this.status = "cancelling";
    for (const { cursor } of this.batches.splice(0)) this.closeCursor(cursor);
    await this.advanceJob();
  }

  /** This turn is separate from `openVats`, because only one that stays on the protocol thread can ask for the vats. */
  async selectVats(): Promise<void> {
    if (this.status !== "running") return;
    this.reserveMethod();
    const vats = listVats(this.nextVat, Math.max(MAX_CURSOR_COUNT - this.cursorCount, 1));
    if (vats === undefined) return this.setTimer(DIRECTORY_POLL_INTERVAL_MS).selectVats();
    if (vats.length === 0) return this.endSelection(vats);
    this.setTimer(1).openVats(vats);
    this.setTimer(2).splitVats(vats);
  }

  async openVats(vats: number[]): Promise<void> {
    if (!this.isSelected(vats)) return;
    this.reserveMethod();
    await this.countVats(vats);
    // An engine of release 0.4.0 lacks this function.
    if (engine.measureValue?.(this.call) <= MAX_SMALL_CALL_BYTES) for (const vat of this.takeReadyVats()) await this.createCursor(vat);
    await this.endSelection(vats);
  }

  /** It follows `openVats` in the channel of timers. So if that has not committed, it needs an unavailable vat or has failed. */
  async splitVats(vats: number[]): Promise<void> {
    if (!this.isSelected(vats)) return;
    for (const vat of vats) this.setTimer(1).checkVat(vat);
    this.awaitedVatCount = (this.awaitedVatCount ?? 0) + vats.length;
    await this.endSelection(vats);
  }

  async checkVat(vat: number): Promise<void> {
    if (this.status !== "running") return;
    await this.countVats([vat]);
    this.awaitedVatCount = this.awaitedVatCount! - 1 || undefined;
    await this.advanceJob();
  }

  async openVat(vat: number): Promise<void> {
    if (this.status === "running") return this.createCursor(vat);
    this.cursorCount -= 1;
    await this.advanceJob();
  }

  /** `size` is that of the cursor's next batch, or 0 at the end of its vat. */
  async requestBatch(cursor: Ref<VatlineJobCursor>, size: number, succeededCount: number, failedCount: number): Promise<void> {
    this.reserveMethod();
    this.addResults(succeededCount, failedCount);
    if (size === 0 || this.status !== "running") this.closeCursor(cursor);
    else if (this.batches.push({ cursor, size }) === 1) this.releaseBatches();
    await this.advanceJob();
  }

  releaseBatches(): void {
    this.reserveMethod();
    while (this.batches.length > 0 && this.nextBatchTimeMs < Date.now() + 1) {
      const { cursor, size } = this.batches.shift()!;
      // A timer that is up to 10 ms late does not lower the rate.
      this.nextBatchTimeMs = Math.max(this.nextBatchTimeMs, Date.now() - 10) + (1000 * size) / this.maxPerSecond;
      send(cursor).runBatch();
    }
    if (this.batches.length > 0) this.setTimer(this.nextBatchTimeMs - Date.now()).releaseBatches();
  }

  addResults(succeededCount: number, failedCount: number): void {
    this.succeededCount += succeededCount;
    this.failedCount += failedCount;
  }

  async addFailedSteps(count: number, error?: string): Promise<void> {
    this.failedStepCount = (this.failedStepCount ?? 0) + count || undefined;
    this.error = this.failedStepCount === undefined ? undefined : (error ?? this.error);
    await this.advanceJob();
  }

  async retryStep(method: string, args: unknown[]): Promise<void> {
    await runStep(this, method, args);
    await this.addFailedSteps(-1);
  }

  /** The engine turns a timer to this method into a reservation. See `reservations.rs` of the crate `bundle`. */
  reserveVatlineMethod(_className: string, _method: string): void {}

  /** Returns false once `openVats` or `splitVats` has committed for `vats`. */
  private isSelected(vats: number[]): boolean {
    return this.status === "running" && this.nextVat !== undefined && vats.every((vat) => vat >= this.nextVat!);
  }

  /** Adds those of `vats` that have objects to `readyVats`. */
  private async countVats(vats: number[]): Promise<void> {
    // A spare that has been abandoned since the selection would never answer.
    const liveVats = vats.filter((vat) => listVats(vat, 1)?.includes(vat) ?? true);
    const objectCounts = await Promise.all(liveVats.map((vat) => countObjects(this.call.className, vat)));
    (this.readyVats ??= []).push(...liveVats.filter((_, index) => objectCounts[index] > 0));
  }

  /** Returns as many of `readyVats` as the limit of cursors allows, and counts their cursors. */
  private takeReadyVats(): number[] {
    const vats = this.readyVats?.splice(0, MAX_CURSOR_COUNT - this.cursorCount) ?? [];
    if (this.readyVats?.length === 0) this.readyVats = undefined;
    this.cursorCount += vats.length;
    return vats;
  }

  private async createCursor(vat: number): Promise<void> {
    const batchSize = Math.min(Math.ceil(this.maxPerSecond / 10), MAX_BATCH_SIZE);
    await createInVat(VatlineJobCursor, [getRef(this), this.call, batchSize, this.reservedDeploy], vat);
  }

  private endSelection(vats: number[]): Promise<void> {
    this.nextVat = vats.length > 0 ? vats.at(-1)! + 1 : undefined;
    this.isOpeningVats = false;
    return this.advanceJob();
  }

  private async advanceJob(): Promise<void> {
    if (this.status === "running") {
      this.continueJob();
      if (this.cursorCount > 0 || this.nextVat !== undefined || this.awaitedVatCount) return;
    } else if (this.status !== "cancelling" || this.cursorCount > (this.failedStepCount ?? 0)) {
      // A cursor whose step has failed does not delay the end of a cancellation.
      return;
    }
    this.status = this.status === "running" ? "finished" : "cancelled";
    if (this.reservationTimer !== undefined) await cancelTimer(this.reservationTimer);
  }

  /** Must precede each step that replaces a message of release 0.4.0, which refuses a deploy in place of a reservation. */
  private reserveMethod(): void {
    if (this.status !== "running" || this.reservationTimer !== undefined) return;
    this.reservedDeploy = authorizeJob();
    this.reservationTimer = setReservationTimer(this, this.call);
  }

  private continueJob(): void {
    for (const vat of this.takeReadyVats()) this.setTimer(1).openVat(vat);
    if (this.nextVat !== undefined && !this.isOpeningVats && this.cursorCount < MAX_CURSOR_COUNT) {
      this.isOpeningVats = true;
      this.setTimer(1).selectVats();
    }
  }

  private closeCursor(cursor: Ref<VatlineJobCursor>): void {
    this.cursorCount -= 1;
    send(cursor).closeCursor();
  }

  private setTimer(delayMs: number) {
    return send(getRef<VatlineJob>(this), { delayMs });
  }
}

class VatlineJobCursor extends Persistent {
  /** The id of the last object that has been listed, or "" before the first. Absent at the end of the vat. */
  private position: string | undefined = "";
  private batch: string[] = [];
  private isClosed = false;
  /** Identifies the batch whose visits are running. The visit of another is the retry of a dead letter. */
  private batchNumber = 0;
  private succeededCount = 0;
  private deadLetterCount = 0;
  /** That of the job, or of the cursor's own reservation. */
  private reservedDeploy?: number;
  /** Only a cursor whose job had no reservation at its creation has one of its own. */
  private reservationTimer?: string;

  constructor(
    private job: Ref<VatlineJob>,
    private call: JobCall,
    private batchSize: number,
    reservedDeploy?: number,
  ) {
    super();
    authorizeJob();
    this.reservedDeploy = reservedDeploy;
    this.sendToSelf().listBatch(0, 0);
  }

  /** The counts are those of the previous batch. They are sent at once, so they precede the correction of a retried visit. */
  async listBatch(succeededCount: number, failedCount: number): Promise<void> {
    this.reserveMethod();
    if (this.position !== undefined) [this.batch, this.position] = await listObjects(this.call.className, this.position, this.batchSize);
    if (this.batch.length > 0 || this.position === undefined) {
      send(this.job).requestBatch(getRef(this), this.batch.length, succeededCount, failedCount);
    } else {
      if (succeededCount + failedCount > 0) send(this.job).addResults(succeededCount, failedCount);
      this.sendToSelf().listBatch(0, 0);
    }
  }

  runBatch(): void {
    this.reserveMethod();
    for (const object of this.batch) this.sendToSelf().visitObject(object, this.call.method, this.batchNumber, this.reservedDeploy);
    this.sendToSelf().finishBatch(this.batch.splice(0).length);
  }

  /** The engine checks the job's arguments against the signature of `method` in `_reservedDeploy`. */
  async visitObject(object: string, method: string, batchNumber: number, _reservedDeploy?: number): Promise<void> {
    const target = resolveObject(object);
    if ((await getRefStatus(target)) === "active") await target[method](...this.call.args);
    if (batchNumber === this.batchNumber) {
      this.succeededCount += 1;
    } else {
      send(this.job).addResults(1, -1);
      await this.discardVisit();
    }
  }

  /** The cursor is the target of its dead letters, so it outlasts them. */
  async discardVisit(): Promise<void> {
    this.deadLetterCount -= 1;
    if (this.isClosed) await this.closeCursor();
  }

  addFailedSteps(count: number, error?: string): void {
    send(this.job).addFailedSteps(count, error);
  }

  async retryStep(method: string, args: unknown[]): Promise<void> {
    await runStep(this, method, args);
    this.addFailedSteps(-1);
  }

  /** It follows the batch's visits in their channel, so those that have not succeeded are dead letters. */
  finishBatch(size: number): Promise<void> {
    const [succeededCount, failedCount] = [this.succeededCount, size - this.succeededCount];
    this.deadLetterCount += failedCount;
    this.succeededCount = 0;
    this.batchNumber += 1;
    return this.listBatch(succeededCount, failedCount);
  }

  async closeCursor(): Promise<void> {
    this.isClosed = true;
    if (this.reservationTimer !== undefined) await cancelTimer(this.reservationTimer);
    if (this.deadLetterCount === 0) destroy(this);
  }

  /** See the same method of the job. */
  reserveVatlineMethod(_className: string, _method: string): void {}

  /** See the same method of the job. */
  private reserveMethod(): void {
    if (this.reservedDeploy !== undefined || this.reservationTimer !== undefined) return;
    this.reservedDeploy = authorizeJob();
    this.reservationTimer = setReservationTimer(this, this.call);
  }

  private sendToSelf() {
    return send(getRef<VatlineJobCursor>(this));
  }
}

function runStep(owner: VatlineJob | VatlineJobCursor, method: string, args: unknown[]): unknown {
  return (owner as unknown as Record<string, (...args: unknown[]) => unknown>)[method]!(...args);
}

function setReservationTimer(owner: VatlineJob | VatlineJobCursor, { className, method }: JobCall): string {
  return sendLater(getRef(owner), RESERVATION_DELAY_MS).reserveVatlineMethod(className, method);
}
