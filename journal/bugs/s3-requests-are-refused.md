# Proxies and Object Lock refused the S3 requests

**Found by** the independent tester `reports` (a model), with mocks: R7.1.

| Symptom | Cause | Fix |
|---|---|---|
| `SignatureDoesNotMatch` behind a proxy that rewrites `Accept-Encoding` | The SDK sets that header before it signs | Its middleware is removed. The transport sets the header, and decodes a compressed reply |
| A bucket with a default retention refused every write | No checksum header | `Content-MD5`, which every server supports |
| From reading: another program's key with a control character makes a listing invalid XML | No `encoding-type` | It is requested, and decoded if the reply confirms it |
| From reading: a server that answers the deletion of a missing key with `NoSuchKey` fails a concurrent pruning | Only reads knew that error | It is a success |

**Cost.** One MD5 of each written object. Only MinIO and mocks were run.

**Tests.** `TestRequestsSuitProxiesAndObjectLock`, `TestListingIsCompleteOrFails`.
