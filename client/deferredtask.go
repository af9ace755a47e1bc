package client

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
)

// deferredTaskFileName in Options.CacheDirectory has the JSON of a deferredTask, and its XXH3, little-endian.
const deferredTaskFileName = "deferred-task"

// deferredTask lets Connect send no request during a deferral. The next check-in validates the task.
type deferredTask struct {
	// Endpoints include the task's name.
	Endpoints []string  `json:"endpoints"`
	EndTime   time.Time `json:"end_time"`
	Task      *api.Task `json:"task"`
}

func (c *Cluster) listEndpoints() []string {
	return slices.Sorted(slices.Values(c.sender.options.Endpoints))
}

func (c *Cluster) saveDeferredTask(delay time.Duration) {
	// Without the file, Connect downloads the task.
	_ = c.runWithCacheLock(deferredTaskFileName, func() error {
		return replaceFile(filepath.Join(c.cacheDirectory, deferredTaskFileName), func(writer io.Writer) error {
			content, err := json.Marshal(deferredTask{c.listEndpoints(), time.Now().Add(delay), c.task.Load()})
			if err == nil {
				_, err = writer.Write(appendChecksum(content))
			}
			return err
		})
	})
}

// loadDeferredTask returns nil unless a deferral of this task lasts.
func (c *Cluster) loadDeferredTask() *api.Task {
	if c.cacheDirectory == "" {
		return nil
	}
	content, _ := os.ReadFile(filepath.Join(c.cacheDirectory, deferredTaskFileName))
	var stored deferredTask
	if body, isValid := cutChecksum(content); !isValid || json.Unmarshal(body, &stored) != nil {
		return nil
	}
	// A longer delay means that the clock was set back.
	delay := time.Until(stored.EndTime)
	if delay <= 0 || delay > api.RefreshIntervalSeconds*time.Second || !slices.Equal(stored.Endpoints, c.listEndpoints()) {
		return nil
	}
	return stored.Task
}

// deleteDeferredTask makes the next Connect download the task.
func (c *Cluster) deleteDeferredTask() {
	if c.cacheDirectory != "" {
		_ = os.Remove(filepath.Join(c.cacheDirectory, deferredTaskFileName)) // A file that remains expires.
	}
}
