// The source of release 0.4.0, which a deploy uses at cluster version 1. It must not change.

// Jobs over a class. The compiler adds these classes to the application, so a job's state is in ordinary objects.
//
// The job is in the root's vat, and creates a cursor in each vat that has objects of the class. A cursor advances in the
// transaction that lists a batch, and sends itself one message for each object of that batch, so each is visited exactly once.

import { Persistent, destroy, facet, getRef, getRefStatus, send, type Ref } from "vatline";
import { authorizeJob, countObjects, createInVat, listObjects, listVats, resolveObject } from "vatline:jobs";

type JobStatus = "running" | "cancelling" | "cancelled" | "finished";
type JobCall = { className: string; method: string; args: unknown[] };

const MAX_CURSOR_COUNT = 32;
/** The application's own messages within a vat wait for at most this many visits. */
const MAX_BATCH_SIZE = 64;
const DIRECTORY_POLL_INTERVAL_MS = 20;

class VatlineJob extends Persistent {
  static queries = ["getProgress"];

  private status: JobStatus = "running";
  private succeededCount = 0;
  private failedCount = 0;
  /** Absent once every vat has been opened. */
  private nextVat: number | undefined = 1;
  private isOpeningVats = false;
  private cursorCount = 0;
  /** The cursors whose batches wait for the rate limit. A timer is pending for the first. */
  private batches: { cursor: Ref<VatlineJobCursor>; size: number }[] = [];
  private nextBatchTimeMs = 0;

  constructor(
    private call: JobCall,
    private maxPerSecond: number = 10_000,
  ) {
    super();
    authorizeJob(call.className, call.method, call.args);
    if (typeof maxPerSecond !== "number" || !(maxPerSecond >= 0.001)) throw new RangeError(`maxPerSecond=${maxPerSecond} must be at least 0.001`);
    this.advanceJob();
  }

  createFacet() {
    return facet(this, ["getProgress", "cancelJob"]);
  }

  getProgress() {
    return { status: this.status, succeededCount: this.succeededCount, failedCount: this.failedCount };
  }

  cancelJob(): void {
    if (this.status !== "running") return;
    this.status = "cancelling";
    for (const { cursor } of this.batches.splice(0)) this.closeCursor(cursor);
    this.advanceJob();
  }

  /** This turn is separate from `openVats`, because only one that stays on the protocol thread can ask for the vats. */
  selectVats(): void {
    if (this.status !== "running") return;
    const vats = listVats(this.nextVat, MAX_CURSOR_COUNT - this.cursorCount);
    if (vats) this.setTimer(1).openVats(vats);
    else this.setTimer(DIRECTORY_POLL_INTERVAL_MS).selectVats();
  }

  async openVats(vats: number[]): Promise<void> {
    if (this.status !== "running") return;
    // A spare that has been abandoned since the selection would never answer.
    const currentVats = listVats(this.nextVat, vats.length) ?? vats;
    const liveVats = vats.filter((vat) => currentVats.includes(vat));
    const objectCounts = await Promise.all(liveVats.map((vat) => countObjects(this.call.className, vat)));
    const batchSize = Math.min(Math.ceil(this.maxPerSecond / 10), MAX_BATCH_SIZE);
    for (const vat of liveVats.filter((_, index) => objectCounts[index] > 0)) {
      await createInVat(VatlineJobCursor, [getRef(this), this.call, batchSize], vat);
      this.cursorCount += 1;
    }
    this.nextVat = vats.length > 0 ? vats.at(-1)! + 1 : undefined;
    this.isOpeningVats = false;
    this.advanceJob();
  }

  /** `size` is that of the cursor's next batch, or 0 at the end of its vat. */
  requestBatch(cursor: Ref<VatlineJobCursor>, size: number, succeededCount: number, failedCount: number): void {
    this.addResults(succeededCount, failedCount);
    if (size === 0 || this.status !== "running") this.closeCursor(cursor);
    else if (this.batches.push({ cursor, size }) === 1) this.releaseBatches();
    this.advanceJob();
  }

  releaseBatches(): void {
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

  private advanceJob(): void {
    if (this.status !== "running" || this.nextVat === undefined) {
      if (this.cursorCount === 0) this.status = this.status === "running" ? "finished" : "cancelled";
    } else if (!this.isOpeningVats && this.cursorCount < MAX_CURSOR_COUNT) {
      this.isOpeningVats = true;
      // Unlike a message, a timer that needs an unavailable vat does not block its channel.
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

  constructor(
    private job: Ref<VatlineJob>,
    private call: JobCall,
    private batchSize: number,
  ) {
    super();
    authorizeJob();
    this.sendToSelf().listBatch(0, 0);
  }

  /** The counts are those of the previous batch. */
  async listBatch(succeededCount: number, failedCount: number): Promise<void> {
    if (this.position !== undefined) [this.batch, this.position] = await listObjects(this.call.className, this.position, this.batchSize);
    if (this.batch.length === 0 && this.position !== undefined) this.sendToSelf().listBatch(succeededCount, failedCount);
    else send(this.job).requestBatch(getRef(this), this.batch.length, succeededCount, failedCount);
  }

  runBatch(): void {
    for (const object of this.batch) this.sendToSelf().visitObject(object, this.call.method, this.batchNumber);
    this.sendToSelf().finishBatch(this.batch.splice(0).length);
  }

  async visitObject(object: string, method: string, batchNumber: number): Promise<void> {
    const target = resolveObject(object);
    if ((await getRefStatus(target)) === "active") await target[method](...this.call.args);
    if (batchNumber === this.batchNumber) {
      this.succeededCount += 1;
    } else {
      this.deadLetterCount -= 1;
      send(this.job).addResults(1, -1);
      if (this.isClosed) this.closeCursor();
    }
  }

  /** It follows the batch's visits in their channel, so those that have not succeeded are dead letters. */
  finishBatch(size: number): Promise<void> {
    const [succeededCount, failedCount] = [this.succeededCount, size - this.succeededCount];
    this.deadLetterCount += failedCount;
    this.succeededCount = 0;
    this.batchNumber += 1;
    return this.listBatch(succeededCount, failedCount);
  }

  closeCursor(): void {
    this.isClosed = true;
    if (this.deadLetterCount === 0) destroy(this);
  }

  private sendToSelf() {
    return send(getRef<VatlineJobCursor>(this));
  }
}
