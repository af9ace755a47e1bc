package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

const (
	onTimeLatency = 250 * time.Millisecond
	// maxInFlight bounds the memory under overload. Arrivals beyond it are dropped.
	maxInFlight = 4096
	// drainTimeout is the time after the last arrival for which messages are still retried.
	drainTimeout = time.Minute
)

type loadOptions struct {
	rate                     float64
	warmUp, duration         time.Duration
	payloadBytes, shardCount int
	startUnixSeconds         int64
}

// loadReport covers one shard. Its fields have the meanings of those in the report of acfl bench.
type loadReport struct {
	MessagesPerSecond float64 `json:"messages_per_second"`
	AckP50            float64 `json:"ack_p50_ms"`
	AckP99            float64 `json:"ack_p99_ms"`
	AckMax            float64 `json:"ack_max_ms"`
	OnTimeShare       float64 `json:"on_time_share"`
	AcknowledgedCount uint64  `json:"acknowledged_count"`
	StoredCount       uint64  `json:"stored_count"`
	DroppedCount      uint64  `json:"dropped_count"`
}

// acknowledgment holds times since the start.
type acknowledgment struct{ due, received time.Duration }

// publisher is one shard. It has a connection to the leader of each stream, and a subject of its own in each.
type publisher struct {
	loadOptions
	id          string
	connections []jetstream.JetStream

	mutex           sync.Mutex
	acknowledgments []acknowledgment // guarded by mutex
	// The counts belong to the goroutine that schedules arrivals.
	measuredArrivalCount, droppedCount uint64
}

// runLoad publishes open-loop load. It returns a report and an error if the streams do not hold exactly what was acknowledged.
func runLoad(ctx context.Context, t *topology, options loadOptions) (*loadReport, error) {
	if !(options.rate > 0) || options.duration <= 0 || options.warmUp < 0 || options.payloadBytes < 0 || options.shardCount < 1 {
		return nil, errors.New("-rate, -duration and -shard-count must be positive, and -warm-up and -payload-bytes must not be negative")
	}
	p := &publisher{loadOptions: options, id: rand.Text()}
	for stream := range t.streamCount {
		js, err := connectToServer(t.servers[t.getLeaderIndex(stream)])
		if err != nil {
			return nil, err
		}
		defer js.Conn().Close()
		if _, err := js.Stream(ctx, formatStreamName(stream)); err != nil {
			return nil, fmt.Errorf("stream %d (run setup first): %w", stream, err)
		}
		p.connections = append(p.connections, js)
	}
	if options.startUnixSeconds != 0 {
		delay := time.Until(time.Unix(options.startUnixSeconds, 0))
		if delay < 0 {
			return nil, fmt.Errorf("-start-at passed %v before this shard was ready", -delay)
		}
		time.Sleep(delay)
	}
	p.publishAll(ctx)
	report := p.buildReport()
	for index, js := range p.connections {
		stream, err := js.Stream(ctx, formatStreamName(index))
		if err != nil {
			return report, err
		}
		info, err := stream.Info(ctx, jetstream.WithSubjectFilter(p.formatSubject(index)))
		if err != nil {
			return report, err
		}
		report.StoredCount += info.State.Subjects[p.formatSubject(index)]
	}
	if report.StoredCount != report.AcknowledgedCount {
		return report, fmt.Errorf("%d messages were acknowledged, but %d are stored", report.AcknowledgedCount, report.StoredCount)
	}
	return report, nil
}

func (p *publisher) formatSubject(stream int) string { return formatStreamName(stream) + "." + p.id }

// publishAll sends Poisson arrivals to the streams in turn.
func (p *publisher) publishAll(ctx context.Context) {
	payload := make([]byte, p.payloadBytes)
	rand.Read(payload)
	start, end := time.Now(), p.warmUp+p.duration
	ctx, cancel := context.WithTimeout(ctx, end+drainTimeout)
	defer cancel()
	var messages sync.WaitGroup
	defer messages.Wait()
	slots := make(chan struct{}, maxInFlight)
	drawGap := func() time.Duration {
		return time.Duration(mathrand.ExpFloat64() * float64(time.Second) * float64(p.shardCount) / p.rate)
	}
	for index, due := 0, drawGap(); due < end && ctx.Err() == nil; index, due = index+1, due+drawGap() {
		time.Sleep(due - time.Since(start))
		if due >= p.warmUp {
			p.measuredArrivalCount++
		}
		if len(slots) == cap(slots) {
			p.droppedCount++
			continue
		}
		slots <- struct{}{}
		messages.Go(func() {
			defer func() { <-slots }()
			stream, messageID := index%len(p.connections), p.id+strconv.Itoa(index)
			if retryUntilSuccess(ctx, func(ctx context.Context) error {
				_, err := p.connections[stream].Publish(ctx, p.formatSubject(stream), payload, jetstream.WithMsgID(messageID))
				return err
			}) == nil {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.acknowledgments = append(p.acknowledgments, acknowledgment{due, time.Since(start)})
			}
		})
	}
}

func (p *publisher) buildReport() *loadReport {
	var latencies []time.Duration
	measuredCount := 0
	for _, a := range p.acknowledgments {
		if a.due >= p.warmUp {
			latencies = append(latencies, a.received-a.due)
		}
		if a.received >= p.warmUp && a.received < p.warmUp+p.duration {
			measuredCount++
		}
	}
	report := &loadReport{
		MessagesPerSecond: float64(measuredCount) / p.duration.Seconds(),
		AcknowledgedCount: uint64(len(p.acknowledgments)), DroppedCount: p.droppedCount,
	}
	if len(latencies) == 0 {
		return report
	}
	slices.Sort(latencies)
	getMilliseconds := func(percentile int) float64 {
		return float64(latencies[(len(latencies)*percentile+99)/100-1].Microseconds()) / 1000
	}
	onTimeCount, _ := slices.BinarySearch(latencies, onTimeLatency+1)
	report.AckP50, report.AckP99, report.AckMax = getMilliseconds(50), getMilliseconds(99), getMilliseconds(100)
	report.OnTimeShare = float64(onTimeCount) / float64(p.measuredArrivalCount)
	return report
}
