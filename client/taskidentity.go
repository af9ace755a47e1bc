package client

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/acfl/acfl/api"
)

// etagTaskPattern matches a node's ETag, which starts with at least 16 digits of the task ID. A proxy's own ETag names no task.
var etagTaskPattern = regexp.MustCompile(`^(?:W/)?"([0-9a-f]{16})(?:-[0-9a-f]{32}-|[0-9a-f]*(?:-comp|[+]frozen|[+]graph))`)

// verifyReplyTask rejects a body of another task. The error is permanent if the task was replaced, and retryable if the reply is stale.
func (c *Cluster) verifyReplyTask(ctx context.Context, header http.Header, token TokenFunc) error {
	taskID, match := c.task.Load().TaskID, etagTaskPattern.FindStringSubmatch(header.Get("ETag"))
	if match == nil || strings.HasPrefix(taskID, match[1]) {
		return nil
	}
	if _, err := c.downloadSameTask(ctx, request{token: token}); err != nil {
		return permanentError{err}
	}
	return fmt.Errorf("the reply's ETag is of task %s, expected %s", match[1], taskID)
}

// downloadSameTask fails with api.CodeTaskMismatch if another task has replaced the one of Connect.
func (c *Cluster) downloadSameTask(ctx context.Context, r request) (api.Task, error) {
	schema, err := c.downloadTask(ctx, r)
	if err == nil && schema.TaskID != c.task.Load().TaskID {
		c.deleteDeferredTask()
		return api.Task{}, api.NewProblem(api.CodeTaskMismatch, "the cluster now trains another task, %s: connect again", schema.TaskID)
	}
	return schema, err
}
