# nginx's cache status revealed another client's group

**Found by** an independent tester (a model).

**Cause.** The supplied file sent `X-Cache-Status`. In a private task a hit tells a client which group's model another has just downloaded.

**Fix.** The header is gone; the tests add their own. Monitoring that read it must use the access log. A hit is still faster than a miss, which
docs/security.md lists with the other timing channels.

**Test.** `TestNginxSendsNoCacheStatus`.
