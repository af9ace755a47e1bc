package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests       *prometheus.CounterVec
	problems       *prometheus.CounterVec
	bodyBytes      *prometheus.CounterVec
	durations      *prometheus.HistogramVec
	shedHandshakes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, connections *connectionTable) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "acfl_http_open_connections", Help: "Open client and operator connections.",
	}, func() float64 { return float64(connections.open.Len()) })
	return &metrics{
		shedHandshakes: factory.NewCounter(prometheus.CounterOpts{
			Name: "acfl_http_shed_handshakes_total",
			Help: "Connections that were closed because no processor was free for their TLS handshake.",
		}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "acfl_http_requests_total", Help: "Replies by route and HTTP status code.",
		}, []string{"route", "code"}),
		bodyBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "acfl_http_body_bytes_total", Help: "Bytes in the bodies of successful requests, by route and body (request or reply).",
		}, []string{"route", "body"}),
		problems: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "acfl_http_problems_total", Help: "Problem documents by error code.",
		}, []string{"code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "acfl_http_request_duration_seconds",
			Help:    "Time from the last byte of a request to the first byte of its reply.",
			Buckets: []float64{.001, .0025, .005, .01, .02, .03, .05, .1, .15, .25, .5, 1, 2.5, 5, 10},
		}, []string{"route"}),
	}
}
