// The retry budget, with a hint that outlasts the test.

import assert from "node:assert/strict";
import { test } from "node:test";

import { RefusedError } from "../dist/errors.js";
import type { Invocation } from "../dist/protocol.js";
import { RetryBudget } from "../dist/retry-budget.js";

function createInvocation(timeline: number, method: string) {
  return { target: { timeline }, method } as Invocation;
}

function countAllowedRequests(budget: RetryBudget, invocation: Invocation): number {
  let count = 0;
  try {
    for (; count < 100; count++) budget.acquireToken(invocation);
  } catch (error) {
    assert.ok(error instanceof RefusedError);
    assert.equal(error.retryDelayMs, 60_000);
  }
  return count;
}

test("a hinted refusal limits one method of one vat to the tokens that its answers earn", () => {
  const [budget, invocation] = [new RetryBudget(), createInvocation(1, "buy")];
  budget.recordError(invocation, new RefusedError({ code: "overloaded", message: "no hint" }));
  assert.equal(countAllowedRequests(budget, invocation), 100);
  budget.recordError(invocation, new RefusedError({ code: "overloaded", message: "busy; retry_after_ms=60000" }));
  assert.equal(countAllowedRequests(budget, invocation), 8);
  assert.equal(countAllowedRequests(budget, createInvocation(2, "buy")), 100);
  assert.equal(countAllowedRequests(budget, createInvocation(1, "play")), 100);
  budget.recordAnswer(invocation);
  assert.equal(countAllowedRequests(budget, invocation), 2);
});

test("a refusal for the whole vat limits its other methods too", () => {
  const [budget, message] = [new RetryBudget(), "busy; scope=vat; retry_after_ms=60000"];
  budget.recordError(createInvocation(1, "buy"), new RefusedError({ code: "overloaded", message }));
  assert.equal(countAllowedRequests(budget, createInvocation(1, "play")), 8);
  assert.equal(countAllowedRequests(budget, createInvocation(2, "buy")), 100);
});
