package faulttest

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

var (
	isFullPrivacyTest = flag.Bool("privacy.full", false, "run the acceptance tests of differential privacy at their full size")
	privacyRoundCount = flag.Int("privacy.rounds", 1, "rounds of their fault test")
	operatorDirectory = flag.String("privacy.operator-dir", "", "run those tests on this cluster, whose faults then come from outside")
)

const privateSignatureSize = 16

// processCluster is a cluster of "acfl serve" processes, with real sockets and disks. The tests use only its public API.
type processCluster struct {
	endpoints   []string
	credentials auth.Credentials
	// local is nil with -privacy.operator-dir.
	local *localcluster.Cluster
}

// startProcesses builds the released binary if executable is empty.
func startProcesses(t *testing.T, executable string) processCluster {
	if *operatorDirectory != "" {
		inventory := require.Value(provision.LoadInventory(*operatorDirectory))
		return processCluster{
			endpoints: inventory.GetEndpoints(), credentials: require.Value(inventory.GetCredentialFiles(*operatorDirectory).Load()),
		}
	}
	local := clustertest.Start(t, localcluster.Options{
		NodeCount: max(*nodeCount, 3), Secure: true, Executable: executable,
		Configure: func(node *config.Config) { node.Grouping.InitialSeeds = 2 },
	})
	return processCluster{local.GetEndpoints(), local.Credentials, local}
}

// privateTask has one group, a paused reviewer, and a model of one vector that starts at zero. Its methods panic on an unexpected reply.
type privateTask struct {
	processCluster
	ctx     context.Context
	name    string
	schema  api.Task
	admin   *client.Admin
	cluster *client.Cluster
	group   uint64
}

func (c processCluster) createPrivateTask(t *testing.T, parameterCount int, privacy api.PrivacyOptions) *privateTask {
	p := &privateTask{processCluster: c, ctx: t.Context(), name: fmt.Sprint("private-", time.Now().UnixNano())}
	options := client.Options{
		Endpoints: c.endpoints, Task: p.name, RootCAs: c.credentials.RootCAs, Encoding: api.EncodingF32,
		ShareModels: true, Token: newTokenFunc(c.credentials.IssueClientToken, "observer"),
	}
	p.admin = require.Value(client.NewAdmin(options, c.credentials.AdminToken))
	p.schema = require.Value(p.admin.CreateTask(p.ctx, require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": make([]float32, parameterCount)}, Options: api.TaskOptions{
			SignatureSize: privateSignatureSize, Privacy: &privacy,
		},
	})), api.WithAudit))
	p.cluster = require.Value(client.Connect(p.ctx, options))
	t.Cleanup(func() {
		p.ctx = context.Background()
		p.deleteTask()
		p.cluster.Close()
		p.admin.Close()
	})
	p.applyOperation(api.Operation{Type: api.EventSettings, Settings: []byte(`{"reviewer_paused":true}`)})
	p.group = p.listGroups()[0].ID
	p.mergeGroups()
	return p
}

func newTokenFunc(issueToken func(clientID string) (string, error), clientID string) client.TokenFunc {
	token, err := issueToken(clientID)
	return func(context.Context) (string, error) { return token, err }
}

func (p *privateTask) newClients(prefix string, count int, issueToken func(clientID string) (string, error)) (clients []*client.Client) {
	for index := range count {
		id := fmt.Sprint(prefix, index)
		clients = append(clients, require.Value(p.cluster.NewClient(id, client.ClientOptions{Token: newTokenFunc(issueToken, id)})))
	}
	return clients
}

// repeatCall retries a call that the library sends only once.
func repeatCall(call func() error) {
	for deadline := time.Now().Add(client.DefaultRetryTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := call(); err == nil {
			return
		} else if time.Now().After(deadline) {
			panic(err)
		}
	}
}

func (p *privateTask) applyOperation(operation api.Operation) (event api.Event) {
	repeatCall(func() (err error) {
		event, err = p.admin.Operate(p.ctx, operation)
		return err
	})
	return event
}

func (p *privateTask) listGroups() []api.Group {
	return require.Value(p.admin.ListGroups(p.ctx)).Groups
}

// mergeGroups merges every other group into p.group.
func (p *privateTask) mergeGroups() {
	repeatCall(func() (err error) {
		for _, group := range p.listGroups() {
			if group.ID != p.group && err == nil {
				_, err = p.admin.Operate(p.ctx, api.Operation{Type: api.EventMerge, Group: group.ID, Successor: p.group})
			}
		}
		return err
	})
}

func (p *privateTask) deleteTask() {
	repeatCall(func() error {
		if err := p.admin.DeleteTask(p.ctx, p.name); !client.HasCode(err, api.CodeTaskNotFound) {
			return err
		}
		return nil
	})
}

func (p *privateTask) replaceFromBackup(backup []byte) (event api.Event) {
	repeatCall(func() (err error) {
		p.deleteTask()
		event, err = p.admin.Restore(p.ctx, bytes.NewReader(backup))
		return err
	})
	return event
}

// flushEpoch returns a status that includes the flush.
func (p *privateTask) flushEpoch(advanceSeconds float64) (status api.Status) {
	version := require.Value(p.admin.Flush(p.ctx, api.FlushRequest{AdvanceSeconds: advanceSeconds})).Version
	repeatCall(func() (err error) {
		if status, err = p.admin.GetStatus(p.ctx); status.Version < version || status.Privacy == nil {
			return errors.Join(err, fmt.Errorf("the status has version %d, expected %d", status.Version, version))
		}
		return nil
	})
	return status
}

// closeWindow ends exactly one window, in steps that are small enough for a retry to repeat one. The next epoch releases it.
func (p *privateTask) closeWindow() {
	const stepShare = 0.34
	for window := p.flushEpoch(0).Privacy.Window; ; {
		if p.flushEpoch(stepShare*float64(p.schema.Privacy.WindowSeconds)).Privacy.Window > window {
			return
		}
	}
}

// readServedModel returns the model that a client gets after the next epoch.
func (p *privateTask) readServedModel() []float32 {
	p.flushEpoch(0)
	return require.Value(p.newClients("observer", 1, p.credentials.IssueClientToken)[0].GetGroupModel(p.ctx, p.group)).Parameters["w"]
}

// newUnitVector returns a vector that is 1 at index.
func newUnitVector(length, index int) []float32 {
	vector := make([]float32, length)
	vector[index] = 1
	return vector
}

// uploadTwice has each client upload two updates, although only one is permitted, and returns the receipts.
func (p *privateTask) uploadTwice(
	clients []*client.Client, getUpdate func(index int) (signature, delta []float32),
) (receipts []api.Receipt) {
	var mutex sync.Mutex
	var uploads errgroup.Group
	uploads.SetLimit(64)
	for index, participant := range clients {
		uploads.Go(func() error {
			signature, delta := getUpdate(index)
			assignment, err := participant.CheckIn(p.ctx, signature)
			for attempt := 0; attempt < 2 && err == nil; attempt++ {
				var receipt api.Receipt
				if receipt, err = participant.Upload(p.ctx, assignment,
					client.Update{Delta: client.Parameters{"w": delta}, Signature: signature, ExampleCount: 1}); err == nil {
					mutex.Lock()
					receipts = append(receipts, receipt)
					mutex.Unlock()
				}
				assignment.Sequence++
			}
			if client.HasCode(err, api.CodeWindowExhausted) {
				return nil
			}
			return err
		})
	}
	err := uploads.Wait()
	return require.Value(receipts, err)
}
