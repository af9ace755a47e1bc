package segment

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writtenBytes, compactedBytes, writeFailures, readFailures prometheus.Counter
	batchSeconds                                              prometheus.Histogram
}

func newMetrics(s *Store) metrics {
	factory := promauto.With(s.options.Registerer)
	labels := prometheus.Labels{"store": s.options.Name}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "acfl_storage_" + name, Help: help, ConstLabels: labels})
	}
	newGauge := func(name, help string, getValue func(Space) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "acfl_storage_" + name, Help: help, ConstLabels: labels}, func() float64 {
			return float64(getValue(s.GetSpace()))
		})
	}
	newGauge("live_bytes", "Bytes of stored records.", func(space Space) int64 { return space.LiveBytes })
	newGauge("garbage_bytes", "Bytes of collected records that are still on disk.", func(space Space) int64 { return space.GarbageBytes })
	newGauge("available_bytes", "Free bytes of the file system.", func(space Space) int64 { return space.AvailableBytes })
	newGauge("reserved_bytes", "Free bytes below which the store refuses new records.",
		func(space Space) int64 { return space.ReservedBytes })
	return metrics{
		writtenBytes:   newCounter("written_bytes_total", "Bytes written to segment files."),
		compactedBytes: newCounter("compacted_bytes_total", "Bytes of live records copied by compaction."),
		writeFailures:  newCounter("write_failures_total", "Batches whose write or sync failed."),
		readFailures:   newCounter("read_failures_total", "Records found corrupt or unreadable."),
		batchSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "acfl_storage_batch_duration_seconds", Help: "Time to write and sync one batch.", ConstLabels: labels,
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
	}
}
