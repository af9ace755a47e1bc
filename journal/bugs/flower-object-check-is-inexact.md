# The check of a Flower client object refused stateless clients, and missed gradients

**Found by** the independent tester `outlets` (a model), as leads. The check of a single client object caused both.

| Symptom | Fix |
|---|---|
| A client with a lock, a TorchScript or parametrized module, or a strided tensor of one element got `TypeError`. | The checksum reads these without their own pickling. Of a TorchScript module it has only the tensors. |
| A client that accumulates gradients across calls uploaded an update that depended on the extra trainings. | Each extra training restores the `grad` of the client's tensors. |

**Rejected.** A checksum of the gradients would refuse nearly every client, since most clear them only before their next step.

**Not changed.** A client whose `evaluate` logs its losses is still refused, and the message now names `evaluate` too.

**Test.** `test_one_client_without_state_uploads_what_a_factory_does`, with two more clients.
