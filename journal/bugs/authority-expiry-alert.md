# The authority expired without an alert

**Found by** an independent tester (a model). After `acfl init renew` in the authority's last two years,
`acfl_certificate_expiry_timestamp_seconds` reported 730 days until every new TLS connection failed.

**Cause.** `GetExpiry` read only the leaf certificates.

**Fix.** It takes the first expiry in the node's verified chain, and the longest-lived chain if there are several.
A separate HTTP certificate still counts only by its leaf: the node does not know which chain its clients build.

**Test.** `TestExpiryCoversAuthority` fails without the fix. `authority_expires_without_alert.py` passed 3 of 3 runs with it, and its control passed.
