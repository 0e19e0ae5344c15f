"""All task queues share one input type, the union over the calls of `create`. Deleting the call that has created a queue disables that queue.

With --rename, a deploy changes the input of one queue, and its unfinished task passes as one of the other queue.
The control keeps the call, or with --rename gives the other queue a disjoint type.
"""
import asyncio
import sys

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, type Ref } from "vatline";
import { TaskQueue } from "vatline/tasks";
type Mail = { MAIL_PROPERTY: string };
type Charge = { CHARGE_PROPERTY: string };
export default class Shop extends Persistent {
  mails!: Ref<TaskQueue<Mail, string>>;
  charges!: Ref<TaskQueue<Charge, string>>;
  async createCharges() { this.charges = await create(TaskQueue<Charge, string>, []); }
  CREATE_MAILS
  enqueueMail() { return this.mails.enqueueTask({ MAIL_PROPERTY: "a" }); }
}
"""
CREATE_MAILS = "async createMails() { return this.mails = await create(TaskQueue<Mail, string>, []); }"
IS_RENAME = "--rename" in sys.argv


def build_source(mail_property, creation=CREATE_MAILS):
    charge_property = "userId" if IS_RENAME and not IS_CONTROL else "card"
    return TEMPLATE.replace("MAIL_PROPERTY", mail_property).replace("CHARGE_PROPERTY", charge_property).replace("CREATE_MAILS", creation)


async def check_product():
    async with start_cluster(build_source("userId"), node_count=1) as cluster:
        await cluster.fetch_result(cluster.root, "createCharges")
        queue = await cluster.fetch_result(cluster.root, "createMails")
        if IS_RENAME:
            await cluster.fetch_result(cluster.root, "enqueueMail")
            exit_code, _, _ = await cluster.deploy_source(build_source("address"), requires_success=False)
            await asyncio.sleep(0.2)
            claim = await cluster.fetch_result(queue, "claimTasks", 64, 60000)
            return exit_code != 0, f"expected a refused deploy, because a task has no address; got exit_code={exit_code}, claim={claim}"
        exit_code, _, _ = await cluster.deploy_source(build_source("userId", CREATE_MAILS * IS_CONTROL), requires_success=False)
        reply = await cluster.send_until_final(cluster.root, "enqueueMail")
    return reply.status == 200, f"expected a refused deploy or a working queue; got exit_code={exit_code}, enqueueMail: {reply}"


run_script(check_product)
