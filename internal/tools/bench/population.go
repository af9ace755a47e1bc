package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/storage/backup"
)

// templateTaskName names the task whose backup Populate extends.
const templateTaskName = "bench-template"

// Populate creates the benchmark's task with a ledger record for each client, by restoring the extended backup of
// a temporary task. clusterEndpoints are options.Endpoints without the task's path.
func Populate(ctx context.Context, options Options, clusterEndpoints []string) error {
	newAdmin := func(endpoints []string) (*client.Admin, error) {
		return client.NewAdmin(client.Options{Endpoints: endpoints, RootCAs: options.Credentials.RootCAs}, options.Credentials.AdminToken)
	}
	clusterAdmin, err := newAdmin(clusterEndpoints)
	if err != nil {
		return err
	}
	defer clusterAdmin.Close()
	admin, err := newAdmin(options.Endpoints)
	if err != nil {
		return err
	}
	defer admin.Close()
	var template bytes.Buffer
	options.Endpoints = api.FormatTaskURLs(clusterEndpoints, templateTaskName)
	if err := writeTemplateBackup(ctx, options, &template); err != nil {
		return fmt.Errorf("task %s: %w", templateTaskName, err)
	}
	if err := clusterAdmin.DeleteTask(ctx, templateTaskName); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(AddKnownClients(&template, writer, options.Config.ClientCount)) }()
	_, err = admin.Restore(ctx, reader)
	return errors.Join(err, reader.Close())
}

// writeTemplateBackup writes the backup of a new task with one update.
func writeTemplateBackup(ctx context.Context, options Options, output io.Writer) error {
	s, err := openShard(ctx, options)
	if err != nil {
		return err
	}
	defer s.close()
	signature := s.workload.centroids[0]
	participant, assignment, _, err := s.checkInWithoutModel(ctx, FormatClientID(0), signature, nil)
	if err != nil {
		return err
	}
	if _, err := uploadDelta(ctx, participant, assignment.Ticket, assignment.LastSequence, signature, s.deltas[0]); err != nil {
		return err
	}
	if _, err := s.flushAndGetStatus(ctx); err != nil {
		return err
	}
	return s.admin.Backup(ctx, output)
}

// AddKnownClients copies a backup, and adds the first clientCount clients of the benchmark, in key order like a real one.
func AddKnownClients(input io.Reader, output io.Writer, clientCount int) error {
	keys := make([]grouping.ClientKey, clientCount)
	for index := range keys {
		keys[index] = grouping.ComputeClientKey(FormatClientID(index))
	}
	slices.SortFunc(keys, func(a, b grouping.ClientKey) int { return bytes.Compare(a[:], b[:]) })
	return backup.AddSyntheticClients(input, output, func(yield func([]byte) bool) {
		for index := range keys {
			if !yield(keys[index][:]) {
				return
			}
		}
	})
}
