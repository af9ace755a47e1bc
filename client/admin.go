package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/acfl/acfl/api"
)

// Admin makes the operator's calls. It is safe for concurrent use.
//
// Reads and idempotent changes are retried and fail over. Operate, DeleteTask, the membership changes, Backup
// and Restore are sent once, to a node that is ready: after an error that is not a 4xx problem,
// consult ListEvents or GetStatus before repeating them.
type Admin struct {
	sender *sender
	token  string
}

// NewAdmin returns an Admin that authenticates with token, which is empty for a cluster without authentication.
func NewAdmin(options Options, token string) (*Admin, error) {
	sender, err := newSender(options)
	if err != nil {
		return nil, err
	}
	if sender.ownTransport != nil {
		sender.ownTransport.TLSClientConfig.NextProtos = []string{api.OperatorProtocol, "http/1.1"}
	}
	return &Admin{sender, token}, nil
}

// Close stops the health probes and closes idle connections.
func (a *Admin) Close() { a.sender.close() }

// CreateTask creates the task from a body that EncodeTask returned. Creating the same task again succeeds.
func (a *Admin) CreateTask(ctx context.Context, body []byte, options ...api.CreateOption) (api.Task, error) {
	return a.putTask(ctx, body, url.Values{}, options)
}

// CreateSuccessor is CreateTask for a new base model: the task inherits the groups of the task called predecessor.
func (a *Admin) CreateSuccessor(ctx context.Context, body []byte, predecessor string, options ...api.CreateOption) (api.Task, error) {
	return a.putTask(ctx, body, url.Values{api.PredecessorParameter: {predecessor}}, options)
}

func (a *Admin) putTask(ctx context.Context, body []byte, query url.Values, options []api.CreateOption) (api.Task, error) {
	for _, option := range options {
		query.Set(string(option), "true")
	}
	r := a.newRequest(http.MethodPut, (&url.URL{Path: taskPath, RawQuery: query.Encode()}).String(), binaryContentType)
	r.body = body
	return sendJSON[api.Task](ctx, a.sender, r)
}

// GetTask returns the task.
func (a *Admin) GetTask(ctx context.Context) (api.Task, error) {
	return getJSON[api.Task](ctx, a, taskPath)
}

// ListTasks returns all tasks of the cluster.
func (a *Admin) ListTasks(ctx context.Context) (api.TaskList, error) {
	return getJSON[api.TaskList](ctx, a, "/v1/tasks")
}

// DeleteTask deletes a named task with its models, updates, clients and events.
func (a *Admin) DeleteTask(ctx context.Context, name string) error {
	if err := api.ValidateTaskName(name); err != nil {
		return err
	}
	return a.sender.sendOnce(ctx, a.newRequest(http.MethodDelete, "/v1/tasks/"+name, ""), nil)
}

// GetStatus returns the local state of one node. To address a given node, use an Admin with that endpoint alone.
func (a *Admin) GetStatus(ctx context.Context) (api.Status, error) {
	return getJSON[api.Status](ctx, a, "/v1/status")
}

// GetClusterStatus is GetStatus with each member's UnavailableReason. The node waits up to 9 s for its peers.
func (a *Admin) GetClusterStatus(ctx context.Context) (api.Status, error) {
	return getJSON[api.Status](ctx, a, "/v1/status?"+api.ProbeMembersParameter+"=true")
}

// GetSettings returns the task's settings.
func (a *Admin) GetSettings(ctx context.Context) (api.Settings, error) {
	return getJSON[api.Settings](ctx, a, "/v1/settings")
}

// ListGroups returns the live groups.
func (a *Admin) ListGroups(ctx context.Context) (api.GroupList, error) {
	return getJSON[api.GroupList](ctx, a, "/v1/groups")
}

// SearchGroups returns the live, merged and retired groups whose ID or name contains text.
func (a *Admin) SearchGroups(ctx context.Context, text string) (api.GroupMatchList, error) {
	return getJSON[api.GroupMatchList](ctx, a, "/v1/groups/search?text="+url.QueryEscape(text))
}

// GetGroupHistory returns the statistics over time and the last releases of a group, which may be merged or retired.
func (a *Admin) GetGroupHistory(ctx context.Context, group uint64) (api.GroupHistory, error) {
	return getJSON[api.GroupHistory](ctx, a, fmt.Sprintf("/v1/groups/%d/history", group))
}

// ListEvents returns every event with a sequence number above after, following pagination.
func (a *Admin) ListEvents(ctx context.Context, after uint64) ([]api.Event, error) {
	return a.listEventPages(ctx, after, "")
}

// ListGroupEvents is ListEvents for the events of one group.
func (a *Admin) ListGroupEvents(ctx context.Context, group, after uint64) ([]api.Event, error) {
	return a.listEventPages(ctx, after, fmt.Sprint("&group=", group))
}

func (a *Admin) listEventPages(ctx context.Context, after uint64, querySuffix string) ([]api.Event, error) {
	events := []api.Event{}
	for {
		page, err := getJSON[api.EventList](ctx, a, fmt.Sprintf("/v1/events?after=%d%s", after, querySuffix))
		if err != nil {
			return nil, err
		}
		events = append(events, page.Events...)
		if !page.HasMore || len(page.Events) == 0 {
			return events, nil
		}
		after = events[len(events)-1].Sequence
	}
}

// ExportModel returns the F32 model that clients of group, or of its successor, are served.
func (a *Admin) ExportModel(ctx context.Context, group uint64) (api.Model, error) {
	return a.downloadModel(ctx, fmt.Sprintf("/v1/groups/%d/model", group), nil)
}

// ExportTrainableTensors is ExportModel without the frozen tensors, in an encoding other than api.EncodingPacked.
func (a *Admin) ExportTrainableTensors(ctx context.Context, group uint64, encoding api.Encoding) (api.Model, error) {
	header := http.Header{api.HeaderEncoding: {string(encoding)}, api.HeaderFrozen: {api.FrozenOmit}}
	return a.downloadModel(ctx, fmt.Sprintf("/v1/groups/%d/model", group), header)
}

// ExportPublicModel is ExportTrainableTensors with running statistics that are a mean of min_publication_clients clients.
func (a *Admin) ExportPublicModel(ctx context.Context, group uint64, encoding api.Encoding) (api.Model, error) {
	header := http.Header{api.HeaderEncoding: {string(encoding)}, api.HeaderFrozen: {api.FrozenOmit}}
	return a.downloadModel(ctx, fmt.Sprintf("/v1/groups/%d/public-model", group), header)
}

// RecordPublication must succeed before head, a model of group, becomes public.
// It fails with api.CodeOperationRejected if too few clients separate that model from another public one.
func (a *Admin) RecordPublication(ctx context.Context, group uint64, head api.Head) (err error) {
	r := a.newRequest(http.MethodPut, fmt.Sprintf("/v1/groups/%d/publication", group), jsonContentType)
	if r.body, err = json.Marshal(head); err != nil {
		return err
	}
	return a.sender.sendRequest(ctx, r)
}

// ExportReference returns the initial model's trainable tensors, in api.ReferenceCompact.
func (a *Admin) ExportReference(ctx context.Context) ([]byte, error) {
	return a.downloadBody(ctx, referenceBody.path)
}

// ExportFrozenTensors returns the frozen tensors that are not external.
func (a *Admin) ExportFrozenTensors(ctx context.Context) ([]byte, error) {
	return a.downloadBody(ctx, frozenBody.path+omitExternalQuery)
}

// ExportWorkingModel is ExportModel for the model that holds every applied update, released or not.
// Only a task that was created with api.WithAudit has it.
func (a *Admin) ExportWorkingModel(ctx context.Context, group uint64) (api.Model, error) {
	return a.downloadModel(ctx, fmt.Sprintf("/v1/groups/%d/working-model", group), nil)
}

// ExportGraph returns the task's gradient graph.
func (a *Admin) ExportGraph(ctx context.Context) ([]byte, error) {
	return a.downloadBody(ctx, graphBody.path)
}

func (a *Admin) downloadBody(ctx context.Context, path string) (content []byte, _ error) {
	err := a.sender.downloadBody(ctx, a.newRequest(http.MethodGet, path, ""), partialBody{}, maxReplyBytes, func(body []byte) error {
		content = body
		return nil
	})
	return content, err
}

// Flush returns once every update that was acknowledged before the call is published.
// A retry after a lost reply adds flush.AdvanceSeconds to the task time again.
func (a *Admin) Flush(ctx context.Context, flush api.FlushRequest) (reply api.FlushReply, err error) {
	r := a.newRequest(http.MethodPost, "/v1/flush", jsonContentType)
	r.minAttemptTimeout = maxSilenceDuration
	if r.body, err = json.Marshal(flush); err != nil {
		return reply, err
	}
	return sendJSON[api.FlushReply](ctx, a.sender, r)
}

// Operate carries out an operation and returns the event that it caused.
func (a *Admin) Operate(ctx context.Context, operation api.Operation) (event api.Event, err error) {
	err = a.sendJSONOnce(ctx, http.MethodPost, "/v1/operations", operation, decodeJSONInto(&event))
	return event, err
}

// AddMember adds a node, which starts with an empty data directory.
func (a *Admin) AddMember(ctx context.Context, member api.Member) error {
	return a.sendJSONOnce(ctx, http.MethodPost, "/v1/members", member, nil)
}

// ReplaceMember gives member.NodeID to an empty node at member.PeerAddress.
func (a *Admin) ReplaceMember(ctx context.Context, member api.Member) error {
	return a.sendJSONOnce(ctx, http.MethodPut, formatMemberPath(member.NodeID), member, nil)
}

// RemoveLostMember removes a stopped node without waiting until no data depends on its disk, so it works while a task is stalled.
func (a *Admin) RemoveLostMember(ctx context.Context, nodeID uint64) error {
	return a.sender.sendOnce(ctx, a.newRequest(http.MethodDelete, formatMemberPath(nodeID)+"?"+api.LostParameter+"=true", ""), nil)
}

// RemoveMember removes a node. That node refuses the request, so the endpoints must include another one.
func (a *Admin) RemoveMember(ctx context.Context, nodeID uint64) (err error) {
	for range a.sender.pool.endpoints {
		if err = a.sender.sendOnce(ctx, a.newRequest(http.MethodDelete, formatMemberPath(nodeID), ""),
			nil); !HasCode(err, api.CodeUnavailable) {
			break
		}
	}
	return err
}

// GetClientStatus returns the client's group, last receipt, block and next upload.
func (a *Admin) GetClientStatus(ctx context.Context, clientID string) (api.ClientStatus, error) {
	path, err := formatClientPath(clientID)
	if err != nil {
		return api.ClientStatus{}, err
	}
	return getJSON[api.ClientStatus](ctx, a, path)
}

// BlockClient makes the cluster refuse the client's check-ins and uploads, in every task.
func (a *Admin) BlockClient(ctx context.Context, clientID string) error {
	return a.changeClient(ctx, http.MethodPut, clientID, "/block")
}

// UnblockClient reverses BlockClient.
func (a *Admin) UnblockClient(ctx context.Context, clientID string) error {
	return a.changeClient(ctx, http.MethodDelete, clientID, "/block")
}

// EraseClient deletes what the cluster holds about the client, except its block, what deduplication needs,
// and its part of models, sums and shared centroids.
func (a *Admin) EraseClient(ctx context.Context, clientID string) error {
	return a.changeClient(ctx, http.MethodDelete, clientID, "")
}

func (a *Admin) newRequest(method, path, contentType string) request {
	r := request{method: method, path: path, token: func(context.Context) (string, error) { return a.token, nil }}
	if contentType != "" {
		r.header = http.Header{"Content-Type": {contentType}}
	}
	return r
}

func getJSON[Reply any](ctx context.Context, a *Admin, path string) (Reply, error) {
	return sendJSON[Reply](ctx, a.sender, a.newRequest(http.MethodGet, path, ""))
}

func (a *Admin) sendJSONOnce(ctx context.Context, method, path string, value any, readReply replyReader) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	r := a.newRequest(method, path, jsonContentType)
	r.readReply = readReply
	return a.sender.sendOnce(ctx, r, bytes.NewReader(body))
}

func (a *Admin) downloadModel(ctx context.Context, path string, header http.Header) (model api.Model, err error) {
	r := a.newRequest(http.MethodGet, path, "")
	r.header = header
	r.readReply = func(reply *http.Response) (err error) {
		model.ETag, model.Head.Entry = reply.Header.Get("ETag"), reply.Header.Get(api.HeaderPublicEntry)
		// The initial model has neither header.
		model.Head.Version, _ = parseNumericHeader(reply.Header, api.HeaderEntryVersion)
		model.Head.ContributionVersion, _ = parseNumericHeader(reply.Header, api.HeaderContributionVersion)
		if model.Group, model.Version, err = parseModelHeaders(reply.Header); err == nil {
			model.Body, err = readBody(reply)
		}
		return err
	}
	err = a.sender.sendRequest(ctx, r)
	return model, err
}

func (a *Admin) changeClient(ctx context.Context, method, clientID, suffix string) error {
	path, err := formatClientPath(clientID)
	if err != nil {
		return err
	}
	r := a.newRequest(method, path+suffix, "")
	r.minAttemptTimeout = maxSilenceDuration
	return a.sender.sendRequest(ctx, r)
}

func formatMemberPath(nodeID uint64) string {
	return fmt.Sprintf("/v1/members/%d", nodeID)
}
