# Adam on clients

## Problem

With AdamW clients, 0.2.0 ended the 13 languages of the help corpus at a mean loss of 5.06, against 3.62 with SGD. English peaked 2.9 nats above its base, and the loss rose from the first day on.

A client takes about three steps from an empty state, so each is nearly the sign of the gradient. A token that it lacks has a tiny gradient of constant sign, and is lowered at the full rate.
The mean of such deltas estimates a median, and that drives every token that fewer than half of the batches hold toward probability 0. The server cannot undo this, since the magnitudes are gone.

## Options

A prototype of one group with the [trust region](trust-region.md): 50 releases of 6 clients, AdamW at 0.001, seed 1, the better of the step sizes 8 and 32.
Cells are the test loss of a running mean of the releases.

| Client | Transformer, German (base 5.33) | LSTM, Trøndersk (base 10.05) |
|---|---|---|
| SGD, at step sizes 16 and 48 | 3.57 | 5.38 |
| AdamW as it is | 4.45 | 5.65 |
| Second moment seeded by the tensor's mean square, first moment by the gradient | 3.85 | 5.53 |
| The same, first moment 0 | 3.73 | 5.72 |
| The same, `beta1` = 0 (chosen) | 3.60 | 5.40 |
| `beta1` = 0, one seed for the whole model | 3.56 | 5.41 |

- Seeding the first moment looked natural, and loses 0.25. With `beta1` = 0.9 and three steps, the first batch then has 90% of the weight, so most of a client's data is unused.
- One seed for the whole model is plain normalized SGD. It gives up the equal step for each tensor, for which users choose Adam.
- A larger `eps` would need no state. It was rejected on paper: the gradient of a token that occurs is several times its tensor's root mean square, and would still be clipped.
- A seed from the first gradient alone fails for a LoRA factor, whose first gradient is 0; the next step would be 32 times the learning rate. So `prepare_optimizer` applies the mean square as a floor before every step.

Clients that use another framework's Adam keep the bias. The release check then holds the model before it gets worse.
