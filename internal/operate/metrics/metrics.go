// Package metrics shows a process to Prometheus.
//
// Values are read when they are scraped, from the same description that "tidemark status" gets, so the path of a change
// pays nothing for them. No label grows with the number of shards: a shard is named only while it is at fault, and only
// a few at once. docs/reference/metrics.md lists them all.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxScrapes bounds the scrapes that are served at once.
const maxScrapes = 8

// scrape receives the samples of one scrape.
type scrape chan<- prometheus.Metric

// collector reports whatever it finds at each scrape, which Prometheus's client calls unchecked.
type collector func(scrape)

func (collector) Describe(chan<- *prometheus.Desc)       {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(out) }

// sample takes its labels as names and values in turn.
func (s scrape) sample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	// A shard's name is outside input, and may not be valid as a label.
	if m, err := prometheus.NewConstMetric(prometheus.NewDesc(name, help, nil, fixed), kind, value); err == nil {
		s <- m
	}
}

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.sample(prometheus.GaugeValue, name, help, value, labels)
}

func (s scrape) counter(name, help string, value float64) {
	s.sample(prometheus.CounterValue, name, help, value, nil)
}

func (s scrape) flag(name, help string, is bool) {
	value := 0.0
	if is {
		value = 1
	}
	s.gauge(name, help, value)
}

func (s scrape) process(p *wire.ProcessStatus) {
	s.gauge("tidemark_build_info", "Always 1. The label is the release that the process runs.", 1, "release", p.Release)
	if p.CertificateExpiresUnix != 0 {
		s.gauge("tidemark_certificate_expiry_timestamp_seconds", "When the process's certificate expires.", float64(p.CertificateExpiresUnix))
	}
}

// mount adds /metrics and /healthz.
func mount(mux *http.ServeMux, labels prometheus.Labels, ours ...prometheus.Collector) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prometheus.WrapRegistererWith(labels, registry).MustRegister(ours...)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok\n")) })
}
