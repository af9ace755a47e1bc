// Package conformance holds the Go, Python, Java and C clients to the rules of docs/api.md.
//
// Each scenario is written once, and runs every client as a process against real nodes, behind a
// TLS proxy that injects faults. A client takes part through a driver in the directory driver:
//
//	DRIVER ENDPOINTS CLIENT_ID STATE_DIRECTORY CA_FILE TOKEN_FILE ENCODING REQUEST_TIMEOUT_MS RETRY_TIMEOUT_MS USE_MODEL_URLS TASK
//
// The driver answers each line of its standard input with one line:
//
//	check_in            "model VERSION SUM"; the gradient is the reference model, and SUM adds the
//	                    magnitudes of the served tensor "w"
//	evaluate NAN_INDEX  "training VALUE"; it checks in with an evaluate function that returns the first value of
//	                    "w", or NaN in the call with that index. VALUE is that of the training model.
//	                    The function overwrites its argument
//	served              as check_in, for the served model of the last check-in, without a request
//	upload STEP LOSS    "receipt SEQUENCE"; it adds STEP to each value of the training model, in place
//	round [STEP]        "round SEQUENCE SECONDS"; the library's round, whose training adds STEP or 0 to the first value
//	                    of "w". SEQUENCE is 0 without a receipt, and SECONDS is the delay until the next upload
//	round STEP SIZE     as round; its gradient fails with "unsupported task" unless "w" has SIZE values and the
//	                    library's client_config lacks the key "unsupported"
//	decide TARGET STEP [HELD_OUT_TARGET]
//	                    "deployed SOURCE VALUE"; as round, with the loss 1 + |w[0] - TARGET| on all data, and the
//	                    same for HELD_OUT_TARGET or NaN on held-out data. VALUE is w[0] of the model to deploy
//	paced FAILURE METRIC SUM
//	                    "paced SEQUENCE SECONDS REASON SOURCE GRADIENTS TRAININGS MEASUREMENTS; METRICS_ERROR"; as
//	                    "decide 0 1 0", with a local baseline, and a metric of that name and sum and the count 4.
//	                    REASON is "none" without a deferral, and the three counts are of the calls of each callback.
//	                    FAILURE is "none", "no_data" for a device without training data, or the callback that fails
//	                    with "injected": "signature", "training", "evaluation" or "metrics". In Python and Java it can
//	                    be FIRST-LAST, the numbers of the learner's calls that fail, from 1
//	learner             "learner VALUE" for the model that paced has left in the learner. Only Python and Java have it
//	reopen              "ok"; the next command creates a new client, and the learner stays. Only Python and Java have it
//	ask                 "ok"; it asks whether to train. Only Python has it, whose separate ask names the incumbent
//	measure TOKENS      "measured SEQUENCE SOURCE TOTAL NEEDED HELD_OUT"; a new client's round with a bigram model. The
//	                    numbers are the CPU nanoseconds of the process, of the signature, the training and the
//	                    device rule, and of the passes on held-out data. Only Go and Java have it
//	frozen              "frozen SUM" of the bytes of all frozen tensors. The external ones are in the safetensors file
//	                    that the environment variable EXTERNAL_TENSORS names
//	graph               "graph SUM" of the bytes of the task's graph
//	select URL TARGET [INITIAL_FACTOR]
//	                    "selected SOURCE GROUP VALUE CALLS SUM"; it selects from a published directory by the loss of decide.
//	                    VALUE has two decimals, CALLS counts the losses, and SUM is as for frozen. INITIAL_FACTOR
//	                    multiplies the loss of the initial model, whose VALUE is 0
//	selected            as select, for the stored model, or "selected none"; it makes no request
//	cancel              "cancelled IS_UPLOAD_PENDING"; a round, which another thread cancels at the next line of input.
//	                    The next command creates a new client. Only C has it
//	clock SECONDS       "ok"; the client's clock is from now on that far ahead of the system's
//	tasks               "tasks NAME..." for the client's task list
//	deployed            "deployed VALUE" for the stored model, or "deployed none"; it makes no request
//	resume              "receipt SEQUENCE", or "empty" if the outbox is
//
// A failed command answers "error MESSAGE", or "deferred SECONDS" if its refusal has such a delay.
// The client is created by the first command, with the locale de-CH and the attributes app_version "5.2.1" and
// device_class "a+b%é".
package conformance
