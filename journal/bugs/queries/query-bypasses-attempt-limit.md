# A query was an uncounted trial of a login

## Problem

A query failed only if a field differed when it ended. A login that increments `attemptCount`, and resets it for the correct PIN, answered `read_only` for
49 wrong PINs and `accepted` for the right one. None of the queries was counted, so its limit of 3 attempts had no effect.

## Options

| Option | Verdict |
|---|---|
| Fail at the first assignment | A login that writes only after a wrong PIN still gives two answers. Any rule that runs the method first does |
| Infer which methods write | Never complete: a write can go through a variable, a library or another object |
| A list, which applies to the whole application once any class has one. Without any, refuse the methods that visibly write to `this` | Released in 0.4.0. It failed; see below |
| **Allow only listed queries, and refuse a deploy that would withdraw queries without any list** | Chosen |

A list for one class at a time would leave a new class open by default. Lists add up along a hierarchy, so that a subclass need not repeat those of a package.
The compiler reads the list, so it must consist of literals, and a misspelled name fails the deploy.

The engine refuses the first method of a query after it checks the facet, and before it checks arguments or upgrades the object. So every client interface and
`vatline test` get the rule from one place.

## The analysis of 0.4.0 missed writes

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/query_without_list_tries_pin`.

With `const { attempts } = this; attempts.count = ...`, 100 queries found the PIN and counted nothing. The analysis followed no variable, helper or other object, and is deleted.

A newly compiled bundle marks every unlisted method, in a form that nodes of 0.4.0 enforce too. It also records that the application has no list, because `static queries = []` allows the same methods.
The plan of a deploy refuses such a bundle if the active one allows a query of a method that remains, and prints the lists that would keep them.

- The rule is for the application, not for each class. Otherwise the upgrade step of 0.4.0, a list in the classes that are queried, would be refused.
- A node of 0.4.0 plans a deploy without that rule. So the command refuses every later deploy without a list while such a node answers.
- The offered lists have all that the active bundle allows, so they can include the login. The message says to remove the methods that write.

## Cost

Each application without a list needs one at its next deploy. The command asks for the status once more before it deploys such an application.
The undocumented queries of built-in classes, such as `Index.getDeclaration`, end with that deploy, as they did with any list.

## What remains

A bundle of an earlier release keeps its behavior until the next deploy, since a node does not compile. So does one that the command of 0.4.0 deploys.

## Tests

`crates/script/tests/engine/queries.rs`, `crates/script/tests/plans/queries.rs`, those on queries in `crates/compiler/tests/compile.rs`, and
`a_deploy_without_a_query_list_keeps_the_stored_code_and_offers_a_list`. The script `deploy_without_list_withdraws_queries` covers the rolling upgrade.
