# A gateway's problem document dropped or kept the wrong update

**Found by** an independent tester (a model). A gateway's 401 or 429 with a `code` of its own dropped the update, and Python resent one after a 413 without a code.

**Cause.** Each library had its own test of whether a node had sent a reply, and took an unknown code for a final refusal.

**Fix.** A reply is a node's only if its code and status are a row of the API's table. Any other follows the rules for a proxy's status. Python also ignored the status of a refusal whose body was compressed or cut off.

**Cost.** A later release cannot add a final code without these libraries taking it for a proxy's. A gateway that sends exactly a row of the table is still taken for a node.

**Tests.** The conformance scenarios `gateway_401`, `gateway_413`, `gateway_429`, `error_table` and `unreadable_refusal`.
