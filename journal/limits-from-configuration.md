# The HTTP limits

**Problem.** Five known issues came from limits that were constants, or from promises about replies that net/http writes.

| Known issue | Options | Choice |
|---|---|---|
| 20,000 connections take up to 3.2 GB beyond the formula | A smaller frame buffer, or a count that derives from memory | The count: a quarter of the memory at 160 KB each, which is 13,107 at 8 GiB. A smaller buffer leaves the product unbounded by the machine |
| A shed HTTP/2 connection counts as stalled | Verify every shed token; drop the promise; verify from a connection's second refusal | The last. A phone with one check-in on a connection still costs no verification, and a valid connection costs one |
| HTTP/2's own refusals are no problem documents | Parse and rewrite net/http's frames, or promise documents only from handlers | The promise. The conformance suite already holds each library to keeping its update after such a 400 or 431, so `TestHTTP2ProtocolRefusalIsAProblem` is deleted |
| A cached difference reveals a private group | Precompute all pairs, or serve none | None. The bytes that this adds were not measured |
| Many stalled uploads fill the body budget | Spool to disk | Open. A spool that counts arrived bytes fails all bodies late when it is full, and one that counts declared bytes has the same fault at a larger size. It also competes with the disk reserve. It belongs with resumable uploads, which need that accounting anyway |

**Not done.** `netutil.LimitListener` does not replace the anonymous budget. One HTTP/2 connection can hold 250 streams of up to 128 KB of headers (computed),
so a count of connections alone does not bound a caller without a token.

## nginx and moved nodes

nginx re-resolves an upstream only from 1.27.3, and Debian 12 has 1.22. A variable in `proxy_pass` resolves on 1.22, but gives up kept-alive connections and the list of nodes.
`follow-nodes` polls the resolver and reloads instead. With nginx 1.22 and a node that moved to another address, the reply after 20 s was 200, where it had been 502.
