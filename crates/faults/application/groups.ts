// Jobs and an index over a class whose objects count their visits, so that a query can check both.

import { Persistent, create, destroy, facet, isSameObject, replaceRef, startJob, type Job, type Ref } from "vatline";
import { Indexed, type Index } from "vatline/indexes";

export interface JobStarter extends Persistent {
  startVisits(jobId: string): Promise<Ref<Job>>;
}

const MAX_JOB_COUNT = 8;
const MAX_MEMBER_COUNT = 80;

export class Member extends Indexed {
  /** With `groupId`, the keys of the index. */
  jobIds: string[] = ["created"];
  groupId = "";

  async enterIndex(index: Ref<Index<Member>>, groupId: string): Promise<void> {
    await this.joinIndex(index, await facet<Member>(this, ["listVisits"]));
    this.groupId = groupId;
  }

  recordVisit(jobId: string) {
    this.jobIds.push(jobId);
  }

  listVisits() {
    return this.jobIds;
  }

  replaceReference() {
    return replaceRef<Member>(this);
  }

  destroyMember() {
    destroy(this);
  }
}

export class Group extends Persistent {
  /** Each with the number of jobs that had started before its creation. */
  members: { member: Ref<Member>; firstJobIndex: number }[] = [];
  jobs: { id: string; job: Ref<Job> }[] = [];
  id: string = crypto.randomUUID();

  constructor(
    private root: Ref<JobStarter>,
    private index: Ref<Index<Member>>,
  ) {
    super();
  }

  async runStep(number: number) {
    const index = Math.floor(Math.random() * this.members.length);
    const entry = this.members[index];
    if (entry && number % 5 === 1) entry.member = await entry.member.replaceReference();
    if (entry && number % 5 === 3) await this.members.splice(index, 1)[0]!.member.destroyMember();
    if (this.members.length < MAX_MEMBER_COUNT) {
      const member = await create(Member, []);
      await member.enterIndex(this.index, this.id);
      this.members.push({ member, firstJobIndex: this.jobs.length });
    }
    // The intervals double, so that jobs run in short and in long tests.
    if (this.jobs.length < MAX_JOB_COUNT && Math.random() < 0.2 / 2 ** this.jobs.length) {
      const id = crypto.randomUUID();
      this.jobs.push({ id, job: await this.root.startVisits(id) });
    }
  }

  /** Also lists the jobs that are still running. */
  async listViolations(): Promise<string[]> {
    const violations: string[] = [];
    const visits = await Promise.all(this.members.map(({ member }) => member.listVisits()));
    for (const [jobIndex, { id, job }] of this.jobs.entries()) {
      const progress = await job.getProgress();
      if (progress.status !== "finished" || progress.failedCount > 0) violations.push(`job=${id}: ${JSON.stringify(progress)}`);
      for (const [index, { firstJobIndex }] of this.members.entries()) {
        const visitCount = visits[index]!.filter((jobId) => jobId === id).length;
        if (visitCount > 1 || (visitCount === 0 && jobIndex >= firstJobIndex)) violations.push(`job=${id}: visit_count=${visitCount}`);
      }
    }
    const { items } = await this.index.listPage({ prefix: [this.id], limit: 1000 });
    if (items.length !== visits.flat().length) violations.push(`entry_count=${items.length}, expected=${visits.flat().length}`);
    for (const [index, { member }] of this.members.entries()) {
      const keys = items.filter(({ ref }) => isSameObject(ref, member)).map(({ key }) => key[1]);
      if (`${keys}` !== `${visits[index]!.toSorted()}`) violations.push(`keys=${keys}, expected=${visits[index]}`);
    }
    return violations;
  }
}

export function startVisits(root: Persistent, jobId: string) {
  return startJob(root, Member, "recordVisit", [jobId], { maxPerSecond: 30 * 100 ** Math.random() });
}
