package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	setupTimeout  = 2 * time.Minute
	stepTimeout   = 5 * time.Second
	retryInterval = 200 * time.Millisecond
)

type serverOptions struct {
	index                      int
	storeDirectory, listenHost string
}

// runServer runs one server, which syncs every write, until ctx ends.
func runServer(ctx context.Context, t *topology, options serverOptions) error {
	if options.index < 0 || options.index >= len(t.servers) || options.storeDirectory == "" {
		return fmt.Errorf("expected -store-dir, and an -index below %d", len(t.servers))
	}
	self := t.servers[options.index]
	host := cmp.Or(options.listenHost, self.host)
	config := &server.Options{
		ServerName: formatServerName(options.index), Host: host, Port: self.port, NoSigs: true,
		JetStream: true, StoreDir: options.storeDirectory, SyncAlways: true,
		Cluster: server.ClusterOpts{
			Name: "natsbench", Host: host, Port: self.port + 1,
			Compression: server.CompressionOpts{Mode: server.CompressionOff},
		},
	}
	for _, peer := range t.servers {
		config.Routes = append(config.Routes, server.RoutesFromStr(peer.formatURL(1))...)
	}
	for stream := range t.streamCount {
		if t.isMember(options.index, stream) {
			config.Tags.Add(formatStreamName(stream))
		}
	}
	instance, err := server.NewServer(config)
	if err != nil {
		return err
	}
	instance.ConfigureLogger()
	instance.Start()
	<-ctx.Done()
	instance.Shutdown()
	instance.WaitForShutdown()
	return nil
}

// connectToServer does not reconnect, so that a publisher never moves away from its stream's leader.
func connectToServer(target address) (jetstream.JetStream, error) {
	connection, err := nats.Connect(target.formatURL(0), nats.NoReconnect())
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", target.formatURL(0), err)
	}
	return jetstream.New(connection)
}

// createStreams replaces the streams with empty ones, and moves each leader to its server.
func createStreams(ctx context.Context, t *topology) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var js jetstream.JetStream
	if err := retryUntilSuccess(ctx,
		func(context.Context) (err error) { js, err = connectToServer(t.servers[0]); return err }); err != nil {
		return err
	}
	defer js.Conn().Close()
	for stream := range t.streamCount {
		name, leader := formatStreamName(stream), formatServerName(t.getLeaderIndex(stream))
		err := retryUntilSuccess(ctx, func(ctx context.Context) error {
			if err := js.DeleteStream(ctx, name); err != nil && !errors.Is(err, jetstream.ErrStreamNotFound) {
				return err
			}
			_, err := js.CreateStream(ctx, jetstream.StreamConfig{
				Name: name, Subjects: []string{name + ".*"}, Storage: jetstream.FileStorage,
				Replicas: t.replicaCount, Placement: &jetstream.Placement{Tags: []string{name}},
			})
			return err
		})
		if err == nil {
			err = retryUntilSuccess(ctx, func(ctx context.Context) error { return moveLeader(ctx, js, name, leader) })
		}
		if err != nil {
			return fmt.Errorf("stream %s: %w", name, err)
		}
	}
	return nil
}

// moveLeader returns nil if leader leads the stream, and otherwise requests that and returns an error.
func moveLeader(ctx context.Context, js jetstream.JetStream, name, leader string) error {
	stream, err := js.Stream(ctx, name)
	if err != nil {
		return err
	}
	current := stream.CachedInfo().Cluster.Leader
	if current == leader {
		return nil
	}
	request, err := json.Marshal(server.JSApiLeaderStepdownRequest{Placement: &server.Placement{Preferred: leader}})
	if err == nil {
		_, err = js.Conn().RequestWithContext(ctx, fmt.Sprintf(server.JSApiStreamLeaderStepDownT, name), request)
	}
	return errors.Join(fmt.Errorf("the leader is %q, expected %q", current, leader), err)
}

// retryUntilSuccess returns the last error of step if ctx ends first.
func retryUntilSuccess(ctx context.Context, step func(context.Context) error) error {
	for {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step(stepContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryInterval)
	}
}
