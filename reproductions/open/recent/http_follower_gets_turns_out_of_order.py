"""Follows the record with the HTTP request of release 0.5.0, and relies on that release's order within each timeline."""
import asyncio
import random

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE) as cluster:
        vats = [await cluster.fetch_result(cluster.root, "createAccountsNear", await cluster.create_account(), 16) for _ in range(3)]

        async def send_payments(index):
            for _ in range(40):
                payer_vat, payee_vat = random.sample(vats, 2)
                await cluster.fetch_result(payer_vat[index], "payAccount", payee_vat[index], 1)
        await asyncio.gather(*map(send_payments, range(16)))
        request, last_indexes, turn_count, late_count = {"whole_transactions": False} if IS_CONTROL else {}, {}, 0, 0
        while turns := (reply := await cluster.post_request("record", request | {"wait_ms": 1000})).body["turns"]:
            request["cursor"] = reply.body["cursor"]
            for turn in turns:
                turn_count += 1
                late_count += turn["index"] <= last_indexes.get(turn["timeline"], 0)
                last_indexes[turn["timeline"]] = max(turn["index"], last_indexes.get(turn["timeline"], 0))
        assert turn_count >= 1280, f"turn_count={turn_count}"
        return not late_count, f"expected each timeline's turns in the order of their indexes; got late_count={late_count} of turn_count={turn_count}"


run_script(check_product)
