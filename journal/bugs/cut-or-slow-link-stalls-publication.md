# One cut or slow link stopped publication

**Found by** independent testers (models).

**How it showed.** With the link between two followers cut, no epoch was published, and after 30 s every node refused uploads.
With one follower's uplink at 16 KB/s, epochs took up to 62 s.

**Cause.** Every owner fetches from every worker. The leader knew only its own links, and suspected the owners that waited instead of the node
that they waited for. Once most owners were suspected it used all of them again, so each attempt had the same assignment.

**Fix.** When an epoch is overdue or has failed three times, every voter probes its link to every other (`internal/epoch/probe.go`).
The leader then uses only nodes whose links to each other and to a majority work (`topology.go`), and ends an attempt that uses another (`links.go`).
A link is judged against the others, so a uniformly slow network excludes no node. An excluded node returns after a probe, without a failed epoch.
A leader that is itself the slow node resigns; the new test showed that this case stalled too.

**Tests.** `TestPublicationContinuesDuringLinkFault` holds each of nine link faults for 50 s, and requires in each half the publication of an update that was accepted in it.
Eight of the nine failed before the fix; a follower's slow downlink did not. It is separate from `TestSchedule`, whose fault sequence is unchanged.
`TestSelectConnectedNodes` covers the selection.

**Failed attempts.**

- `OfferLeadership` did not move the leadership away from a slow leader. Raft first brings the successor up to date, over the slow link. `ResignLeadership` drops the queued messages and steps down.
- A probe after a fixed 10 s of one attempt was too late for a slow leader, since its successor waited as long again. The delay now follows the last epoch's duration, and a new leader probes at once if its predecessor did.

**Cost.** None while epochs are on time. A probe sends up to a quarter of a model, and at least 512 KiB, to each peer and back, for at most 1.5 s. A check has one or two probes, and checks are at least 10 s apart.
In four simulated runs with a slow leader, the cluster needed 19 to 21 s to replace and exclude it.

**Limits.** A link that moves a twentieth of a model there and back within the probe, or about 100 KiB if that is more, counts as working.
The connected set is chosen greedily, and need not be the largest.
