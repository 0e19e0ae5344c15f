#!/usr/bin/env python3
"""A deploy widens the template literal type of a field. It must need nothing, as under 0.4.0. The control widens each type to `string`."""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent { static queries = []; lastId: %s = "user_1"; }
"""
WIDENINGS = [("`user_${number}`", "`user_${string}`"), ('`${"user" | "group"}_${number}`', "`${string}_${number}`"), ('"user_1" | "user_2"', "`user_${number}`")]


async def check_product():
    errors = []
    for stored_type, wider_type in WIDENINGS:
        async with start_cluster(SOURCE % stored_type, 1) as cluster:
            exit_code, _, message = await cluster.deploy_source(SOURCE % ("string" if IS_CONTROL else wider_type), requires_success=False)
            if exit_code:
                assert "Root.lastId changes" in message, message
                errors.append(message.partition("Root.lastId ")[2].partition(";")[0])
    return not errors, f"expected {len(WIDENINGS)} accepted deploys; got errors={errors}"


run_script(check_product)
