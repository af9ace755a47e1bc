package payload

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	dataShards                 prometheus.Histogram
	lateFragments, reencodings prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		dataShards: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "acfl_payload_data_shards", Help: "Data shards of each replicated payload; 1 means whole copies.",
			Buckets: []float64{1, 2, 3, 4, 5, 8},
		}),
		lateFragments: factory.NewCounter(prometheus.CounterOpts{
			Name: "acfl_payload_late_fragments_total", Help: "Fragments whose storage node exceeded the hedge delay.",
		}),
		reencodings: factory.NewCounter(prometheus.CounterOpts{
			Name: "acfl_payload_reencodings_total",
			Help: "Payloads sent again with fewer data shards, because too few storageNodes answered.",
		}),
	}
}
