# `client show` ignored the eligibility, and misleading rules were accepted

**Found by** the independent tester `user` (a model): R6.6. The rules were named in the same round's list of work.

| Symptom | Cause | Fix |
|---|---|---|
| "Next upload now" for a client outside `traffic_share`, and in an ended task | The status took every client for eligible | It applies the share, reports the end, and says if rules on attributes apply, which it cannot evaluate |
| `device_class != low,mid` selected every device | `!=` compares the whole text | It is refused, as are a second operator, a wildcard, an empty value and two rules that require different values |

Apple's model identifiers, such as `iPhone15,2`, are the exception: `==` and `!=` accept one, and a list, which would split it, refuses it.
The check runs only when the rules change, so the settings of an existing task or backup stay readable and keep their meaning.

**Cost.** A value with one of `<>=!;{}*?` can no longer be compared.

**Tests.** `TestClientShowFollowsUploadsPacingBlocksAndErasure`, `TestMisleadingEligibilityIsRefusedUnlessItIsStored`.
