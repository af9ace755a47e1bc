// Command natsbench measures NATS JetStream as a durable, deduplicating store of updates: the part
// of acfl that a user could otherwise assemble. One binary is the server, the set-up and the load.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	usage = "usage: natsbench server|setup|load -servers HOST:PORT,... [flags]"
	// gcPercent trades memory for less collection of message buffers, in favour of NATS.
	gcPercent = 400
)

// topology places stream s on the replicaCount servers from index s on, with the first as its leader.
// Members and leaders are even if the server count divides streamCount.
type topology struct {
	servers                   []address
	streamCount, replicaCount int
}

// address is a server's client address. Its routes use the next port.
type address struct {
	host string
	port int
}

func (a address) formatURL(portOffset int) string {
	return "nats://" + net.JoinHostPort(a.host, strconv.Itoa(a.port+portOffset))
}

func (t *topology) parseServers(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		host, portText, err := net.SplitHostPort(text)
		if err != nil {
			return err
		}
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil {
			return err
		}
		t.servers = append(t.servers, address{host, int(port)})
	}
	return nil
}

func (t *topology) getLeaderIndex(stream int) int { return stream % len(t.servers) }

func (t *topology) isMember(serverIndex, stream int) bool {
	return (serverIndex-t.getLeaderIndex(stream)+len(t.servers))%len(t.servers) < t.replicaCount
}

func formatServerName(index int) string { return fmt.Sprintf("server-%d", index) }

// formatStreamName returns the stream's name, which is also its subject prefix and its placement tag.
func formatStreamName(stream int) string { return fmt.Sprintf("updates-%d", stream) }

func main() {
	debug.SetGCPercent(gcPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	if len(arguments) == 0 {
		return errors.New(usage)
	}
	var t topology
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	flags.Func("servers", "comma-separated `HOST:PORT` of every server; routes use PORT+1", t.parseServers)
	flags.IntVar(&t.streamCount, "streams", 24, "stream count")
	flags.IntVar(&t.replicaCount, "replicas", 5, "replica count of each stream")
	var run func() error
	switch arguments[0] {
	case "server":
		var options serverOptions
		flags.IntVar(&options.index, "index", 0, "this server's index in -servers")
		flags.StringVar(&options.storeDirectory, "store-dir", "", "`directory` of the streams")
		flags.StringVar(&options.listenHost, "listen-host", "", "host to listen on (default: this server's in -servers)")
		run = func() error { return runServer(ctx, &t, options) }
	case "setup":
		run = func() error { return createStreams(ctx, &t) }
	case "load":
		var options loadOptions
		flags.Float64Var(&options.rate, "rate", 667, "messages a second, of all shards together")
		flags.DurationVar(&options.warmUp, "warm-up", 5*time.Second, "time under load before the measurement")
		flags.DurationVar(&options.duration, "duration", 20*time.Second, "measured time")
		flags.IntVar(&options.payloadBytes, "payload-bytes", 200_000, "size of a message")
		flags.IntVar(&options.shardCount, "shard-count", 1, "number of processes that share the load")
		flags.Int64Var(&options.startUnixSeconds, "start-at", 0, "common start of the shards, in Unix `seconds` (default: at once)")
		run = func() error {
			report, err := runLoad(ctx, &t, options)
			if report == nil {
				return err
			}
			return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
		}
	default:
		return errors.New(usage)
	}
	_ = flags.Parse(arguments[1:]) // ExitOnError
	if t.streamCount < 1 || t.replicaCount < 1 || t.replicaCount > len(t.servers) {
		return fmt.Errorf("%d streams of %d replicas do not fit the %d servers of -servers", t.streamCount, t.replicaCount, len(t.servers))
	}
	return run()
}
