# Java could not upload through a plain HTTP gateway

**Found by** an independent tester (a model).

**Symptom.** Every PUT failed if a gateway obeyed `Connection: close` without repeating it in the reply.

**Cause.** The JDK pooled the closed connection. It checks a pooled one only before a POST, and the query before each retry left another closed one.

**Fix.** An endpoint stops sending the header once a reply has lacked it. `disconnect` would not do: it has no effect after a reply without a body.

**Cost.** Such a gateway keeps an idle connection for a few seconds.

**Tests.** `uploadPassesGatewayThatClosesWithoutHeader`.
