package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (d *daemon) registerMetrics() {
	d.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(d.registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "acfl_build_info", Help: "Always 1; the label is the running version.", ConstLabels: prometheus.Labels{"version": d.Version},
	}).Set(1)
	if limitBytes, err := readMemoryLimit(); err == nil {
		factory.NewGauge(prometheus.GaugeOpts{
			Name: "acfl_memory_limit_bytes", Help: "The memory of this process's cgroup, or else of its machine, at start-up.",
		}).Set(float64(limitBytes))
	}
	d.reloadFailures = factory.NewCounter(prometheus.CounterOpts{
		Name: "acfl_reload_failures_total", Help: "SIGHUP reloads that found an invalid file.",
	})
	if d.certificates != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "acfl_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first of this node's certificates expires.",
		}, func() float64 { return float64(d.certificates.GetExpiry().Unix()) })
	}
}
