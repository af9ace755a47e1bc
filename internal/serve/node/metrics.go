package node

import (
	"github.com/prometheus/client_golang/prometheus"
)

// namedTaskCollector reports the metrics of the named tasks in the ledger's list, in which names are unique.
type namedTaskCollector struct{ node *Node }

// Describe describes nothing, which registers the collector as unchecked: its set of task labels changes.
func (namedTaskCollector) Describe(chan<- *prometheus.Desc) {}

func (c namedTaskCollector) Collect(metrics chan<- prometheus.Metric) {
	list, _ := c.node.ledger.GetTaskList()
	for _, record := range list.Tasks {
		if task := c.node.findOpenTask(record); task != nil {
			task.registry.Collect(metrics)
		}
	}
}
