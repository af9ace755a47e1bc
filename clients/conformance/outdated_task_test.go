package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

const learnerErrorText = "unsupported task"

// checkTaskReplacedByAnotherShape starts an updated application on the state of a deleted task with the same name.
func checkTaskReplacedByAnotherShape(t *testing.T, d *device) {
	admin := d.createOwnTask()
	d.requireReply(fmt.Sprint("round 0 ", d.cluster.task.ParameterCount), "round 1 0")
	d.requireError("round 0 3", learnerErrorText)
	d.killDriver()
	require.NoError(t, admin.DeleteTask(t.Context(), d.taskName))
	require.Value(admin.CreateTask(t.Context(),
		require.Value(client.EncodeTask(client.TaskSpec{Parameters: client.Parameters{"w": {1, 2, 3}}}))))
	d.requireReply("round 0 3", "round 2 0")
}

// checkCorrectedConfig corrects a client_config with which the learner fails before its check-in.
func checkCorrectedConfig(t *testing.T, d *device) {
	admin, command := d.createOwnTask(), fmt.Sprint("round 0 ", d.cluster.task.ParameterCount)
	setConfig := func(config string) {
		require.Value(admin.Operate(t.Context(), api.Operation{
			Type: api.EventSettings, Settings: fmt.Appendf(nil, `{"client_config":%s}`, config),
		}))
	}
	setConfig(`{"unsupported":1}`)
	d.requireError(command, learnerErrorText)
	// A failed download of the task must not hide the learner's error.
	d.injectFaults(kindDownload, sendProblem(api.CodeForbidden))
	d.requireError(command, learnerErrorText)
	setConfig(`{"rate":1}`)
	d.requireReply(command, "round 1 0")
}

// checkLearnerFailureWhileOffline requires the learner's error without retries of the task's download.
func checkLearnerFailureWhileOffline(_ *testing.T, d *device) {
	d.retryTimeout = 10 * time.Second
	d.checkIn()
	d.injectPersistentFault(kindDownload, sendProblem(api.CodeUnavailable))
	d.requireError("round 0 3", learnerErrorText)
	d.requireMaxAttemptCount(kindDownload, len(d.endpoints))
}
