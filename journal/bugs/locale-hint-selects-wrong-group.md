# A locale hint selected the group with fewer such clients

Found by an independent tester (a model).

- **How it showed.** 35 of 300 clients of one group sent `de-CH` and the others no hint. That group beat one with 100 such clients.
- **Cause.** The whole support was multiplied by the locale's share among the hinted updates.
- **Fix.** A group also counts the mass without a hint, and that of evicted locales. After an upgrade the count builds up with `support_half_life_s`.
- **Test.** `TestLocaleHintIgnoresClientsWithoutHint`.
