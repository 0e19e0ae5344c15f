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

function createRefusal(scope: string) {
  return new RefusedError({ code: "overloaded", message: `busy${scope}; retry_after_ms=60000` });
}

/** Node 0 leads the even timelines, and has just refused `buy` of timeline 0. */
function createBudget(refusal: RefusedError): RetryBudget {
  const budget = new RetryBudget((timeline) => timeline % 2);
  budget.recordError(createInvocation(0, "buy"), refusal);
  return budget;
}

test("a hinted refusal limits exactly its scope", () => {
  const invocations = [createInvocation(0, "buy"), ...[0, 2, 1].map((timeline) => createInvocation(timeline, "play"))];
  const listCounts = (refusal: RefusedError) =>
    invocations.map((invocation) => countAllowedRequests(createBudget(refusal), invocation));
  assert.deepEqual(listCounts(new RefusedError({ code: "overloaded", message: "no hint" })), [100, 100, 100, 100]);
  assert.deepEqual(listCounts(createRefusal("")), [8, 100, 100, 100]);
  assert.deepEqual(listCounts(createRefusal("; scope=vat")), [8, 8, 100, 100]);
  assert.deepEqual(listCounts(createRefusal("; scope=node")), [8, 8, 8, 100]);
});

test("eight answers earn nine tokens", () => {
  const [budget, invocation] = [createBudget(createRefusal("")), createInvocation(0, "buy")];
  for (let count = 0; count < 8; count++) budget.recordAnswer(invocation);
  assert.equal(countAllowedRequests(budget, invocation), 8 + 9);
});

test("refusals of one scope cost no token of another", () => {
  const [budget, invocation] = [createBudget(createRefusal("; scope=node")), createInvocation(0, "buy")];
  for (let count = 0; count < 9; count++) {
    budget.acquireToken(invocation);
    budget.recordError(invocation, createRefusal(""));
  }
  assert.equal(countAllowedRequests(budget, invocation), 0);
  assert.equal(countAllowedRequests(budget, createInvocation(2, "buy")), 8);
});

test("a quiet vat of an overloaded node needs no token", () => {
  const [budget, busy] = [createBudget(createRefusal("; scope=node")), createInvocation(0, "buy")];
  for (let count = 0; count < 1000; count++) {
    budget.recordAnswer(busy);
    countAllowedRequests(budget, busy);
  }
  assert.equal(countAllowedRequests(budget, busy), 0);
  const quietCount = countAllowedRequests(budget, createInvocation(2, "buy"));
  assert.ok(quietCount >= 8 && quietCount <= 16, `quietCount=${quietCount}`);
});

test("a new budget of a node refuses no quiet vat, and bounds the requests of busy ones", (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const budget = createBudget(createRefusal("; scope=node"));
  const countRequests = (index: number) => countAllowedRequests(budget, createInvocation(2 * index, "buy"));
  for (let index = 0; index < 100; index++) budget.acquireToken(createInvocation(2 * index, "buy"));
  assert.equal(countRequests(100), 3);
  now = 10_000;
  assert.equal(countRequests(101), 3);
  for (let count = 0; count < 8000; count++) countRequests(count % 100);
  assert.deepEqual([0, 102].map(countRequests), [0, 80 / 8 + 3]);
});

test("the warm-up of a budget ends for a client that repeats no vat", () => {
  const budget = createBudget(createRefusal("; scope=node"));
  const acquireToken = (index: number) => budget.acquireToken(createInvocation(2 * index, "buy"));
  for (let index = 1; index <= 8 + 8192; index++) acquireToken(index);
  assert.throws(() => acquireToken(0), RefusedError);
});

test("a call that another client may have sent is limited only by a vat's or a node's refusal", () => {
  for (const scope of ["", "; scope=vat", "; scope=node"]) {
    const [budget, invocation] = [createBudget(createRefusal(scope)), createInvocation(0, "buy")];
    countAllowedRequests(budget, invocation);
    const acquireToken = () => budget.acquireToken(invocation, true);
    if (scope === "") assert.doesNotThrow(acquireToken);
    else assert.throws(acquireToken, RefusedError);
  }
});
