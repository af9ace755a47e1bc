package transport

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, receivedBytes, droppedMessages, peerFailures prometheus.Counter
	methodBytes                                             *prometheus.CounterVec
	resets                                                  *resetHistory
}

func (m *metrics) addMethodBytes(method Method, byteCount int) {
	m.methodBytes.WithLabelValues(method.Name).Add(float64(byteCount))
}

func newMetrics(t *Transport) metrics {
	factory := promauto.With(t.options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "acfl_transport_" + name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "acfl_transport_reachable_peers", Help: "Peers that answer pings."}, func() float64 {
		count := 0.0
		for _, p := range *t.peers.Load() {
			if p.hasState(peerUp) {
				count++
			}
		}
		return count
	})
	return metrics{
		sentBytes:       newCounter("sent_bytes_total", "Frame bytes sent to peers."),
		receivedBytes:   newCounter("received_bytes_total", "Frame bytes received from peers."),
		droppedMessages: newCounter("dropped_messages_total", "One-way messages dropped for an unreachable peer or a full queue."),
		peerFailures:    newCounter("peer_failures_total", "Transitions of a peer from reachable to unreachable."),
		methodBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "acfl_transport_method_bytes_total",
			Help: "Body bytes of this node's messages and requests to peers, and of their replies.",
		}, []string{"method"}),
		resets: &resetHistory{times: map[uint64][]time.Time{}},
	}
}
