package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// maxOfferCount is the number of check-ins of one call that can receive a training URL.
const maxOfferCount = 2

// trainingModelExpiredError reports that the URL of the training model expired during the download of served.
type trainingModelExpiredError struct {
	error
	served *Model
}

// ClientOptions configure one Client.
type ClientOptions struct {
	// Token returns a token whose subject is the client's ID. It defaults to Options.Token.
	Token TokenFunc
	// Store makes the outbox and the deployed model survive a crash. Nil keeps the state in memory.
	Store Store
	// Locale is an optional language tag, such as "de-CH". It selects the model of a client without data.
	Locale string
	// Attributes, such as an app version, are what the task's eligibility compares.
	Attributes map[string]string
	// Now is the clock of deferrals and refreshes. It defaults to time.Now.
	Now func() time.Time
}

// Client is one participant in training. It is cheap to create, and safe for concurrent use:
// its calls run one at a time, since a client has one update in flight.
type Client struct {
	cluster  *Cluster
	path     string
	options  ClientOptions
	affinity atomic.Pointer[endpoint]
	// attributeHeader is nil without ClientOptions.Attributes.
	attributeHeader http.Header

	// mutex is held for a whole call, and guards the fields below.
	mutex    sync.Mutex
	state    State
	lastETag string
	// savedModel is the deployed model in the store, or nil if that is unknown.
	savedModel *DeployedModel
	// answer is the result of the last Ask.
	answer Answer
	// base is the base of the last packed model that had one.
	base *baseModel
	// lock is nil unless the store is a FileStore.
	lock     *flock.Flock
	isClosed bool
}

// Assignment is the result of a check-in: the offered model, the parameters to train from, and the ticket to upload with.
type Assignment struct {
	GroupModel
	// Entry is the registry entry of the offered model.
	Entry string
	// TrainingParameters are a copy of Parameters, unless the cluster named another model to train from.
	// Never deploy them unchanged: they are not checked.
	TrainingParameters Parameters
	// Ticket is empty after a check-in without a signature, which permits no upload.
	Ticket string
	// LastSequence is the sequence number of the client's last accepted update, or 0.
	LastSequence uint64
	// Sequence is the number of this assignment's one update. The cluster applies at most one update under it.
	Sequence uint64
	// Deferral is empty unless the client should neither train nor upload. NextUploadDelay is then the time until its next round.
	Deferral        api.DeferralReason
	NextUploadDelay time.Duration
	// SkipsLocal is set unless the cluster has sampled this round for Update.LocalLoss.
	SkipsLocal bool
	// ClientConfig is the operator's current client_config.
	ClientConfig json.RawMessage

	// candidate is the model of TrainingParameters, or nil if that is the served one.
	candidate *Model
	// evaluate is the argument of CheckInAndEvaluate, or nil.
	evaluate EvaluateFunc
	// head is the head of the client's group. It is nil if that is the offer, or was not downloaded.
	head *Model
	// headEntry is the entry of that head, also if it is the offer.
	headEntry     string
	metricsTicket string
}

// checkInMode selects the optional parts of the protocol.
type checkInMode struct {
	isEvaluator, isDeciding bool
}

// NewClient returns the client with the given ID, in the state that options.Store holds.
// It locks a FileStore until Client.Close or Cluster.Close, and fails if another Client holds that lock.
func (c *Cluster) NewClient(id string, options ClientOptions) (*Client, error) {
	path, err := formatClientPath(id)
	if err != nil {
		return nil, err
	}
	if options.Token == nil {
		options.Token = c.token
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	client := &Client{cluster: c, path: path, options: options, state: State{ClientID: id, TaskID: c.task.Load().TaskID}}
	if client.attributeHeader, err = buildAttributeHeader(options.Attributes); err != nil {
		return nil, err
	}
	if options.Store != nil {
		if err := client.openStore(); err != nil {
			return nil, errors.Join(err, client.Close())
		}
	}
	return client, nil
}

// Close waits for the current call, and releases the store for another Client. Later calls fail.
func (c *Client) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.lock == nil {
		return nil
	}
	c.cluster.lockingClients.Delete(c)
	return c.lock.Close()
}

func formatClientPath(id string) (string, error) {
	// URL resolution would remove the path segments "." and "..".
	if id == "" || id == "." || id == ".." || len(id) > api.MaxClientIDLength {
		return "", fmt.Errorf(`client ID %.200q must have 1 to %d bytes, and must not be "." or ".."`, id, api.MaxClientIDLength)
	}
	return "/v1/clients/" + url.PathEscape(id), nil
}

// CheckIn returns the model that the cluster offers for signature, without the device rule of CheckInAndDecide.
// A client with no data yet passes an empty signature, and gets the default model.
//
// It first resends a pending upload, as Resume does, and fails if that fails.
func (c *Client) CheckIn(ctx context.Context, signature []float32) (*Assignment, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return nil, err
	}
	defer endCall()
	assignment, _, err := c.checkIn(ctx, signature, checkInMode{})
	return assignment, err
}

// resendPending does nothing if the outbox is empty. The caller holds c.mutex.
func (c *Client) resendPending(ctx context.Context) error {
	if c.state.Pending != nil {
		if _, err := c.sendPending(ctx, true); err != nil {
			return fmt.Errorf("resume the previous upload: %w", err)
		}
	}
	return nil
}

// buildCheckIn returns a check-in without a body. The caller holds c.mutex.
func (c *Client) buildCheckIn(isDeciding bool) request {
	r := c.newRequest(http.MethodPost, c.path+"/checkins")
	maps.Copy(r.header, c.attributeHeader)
	r.header.Set(api.HeaderTask, c.state.TaskID)
	if c.state.Received != "" {
		r.header.Set(api.HeaderReceived, c.state.Received)
	}
	if deployed := c.state.Deployed; isDeciding && deployed != nil && deployed.Entry != "" {
		r.header.Set(api.HeaderIncumbent, deployed.Entry)
	}
	if c.options.Locale != "" {
		r.header.Set(api.HeaderLocale, url.PathEscape(c.options.Locale))
	}
	return r
}

// checkIn also returns the reply's headers. The caller holds c.mutex.
func (c *Client) checkIn(ctx context.Context, signature []float32, mode checkInMode) (*Assignment, http.Header, error) {
	if err := c.resendPending(ctx); err != nil {
		return nil, nil, err
	}
	r := c.buildCheckIn(mode.isDeciding)
	if len(signature) > 0 {
		var builder tensor.Builder
		if err := c.cluster.addSignature(&builder, signature); err != nil {
			return nil, nil, err
		}
		r.body = builder.Encode()
		r.header.Set("Content-Type", binaryContentType)
		if c.answer.invitation != "" {
			r.header.Set(api.HeaderInvitation, c.answer.invitation)
		}
	}
	if c.cluster.usesModelURLs {
		r.header.Set("Prefer", api.PreferMinimal)
	}
	assignment, header, err := c.sendCheckIn(ctx, r, mode)
	if err != nil {
		c.recordRefusal(err)
		return nil, nil, err
	}
	c.lastETag = assignment.etag
	assignment.TrainingParameters = c.cluster.cloneUnlessShared(cmp.Or(assignment.candidate, assignment.Model).Parameters)
	assignment.LastSequence, err = parseNumericHeader(header, api.HeaderLastSequence)
	if err != nil {
		return nil, nil, err
	}
	// The cluster's number is the higher one if this client was reinstalled.
	assignment.Sequence = max(c.state.LastSequence, assignment.LastSequence) + 1
	assignment.Entry = cmp.Or(getOpaqueHeader(header, api.HeaderEntry, api.MaxEntryBytes), inferEntry(header))
	assignment.headEntry = cmp.Or(getOpaqueHeader(header, api.HeaderHeadEntry, api.MaxEntryBytes), assignment.Entry)
	if path := header.Get(api.HeaderHeadURL); mode.isDeciding && path != "" {
		// A head that cannot be downloaded is no candidate.
		if assignment.head, err = c.getNamedModel(ctx, assignment.Group, path); err != nil {
			assignment.head = nil
		}
	}
	settingsVersion, err := parseNumericHeader(header, api.HeaderSettingsVersion)
	if err != nil {
		return nil, nil, err
	}
	if err := c.cluster.refreshTask(ctx, settingsVersion, request{token: c.options.Token}); err != nil {
		return nil, nil, fmt.Errorf("refresh client_config: %w", err)
	}
	assignment.Deferral, assignment.NextUploadDelay = parseDeferral(header)
	assignment.SkipsLocal = header.Get(api.HeaderSkipLocal) == api.HeaderTrue
	assignment.metricsTicket = getOpaqueHeader(header, api.HeaderMetricsTicket, api.MaxInvitationBytes)
	assignment.Ticket, assignment.ClientConfig = header.Get(api.HeaderTicket), slices.Clone(c.cluster.task.Load().ClientConfig)
	return assignment, header, nil
}

// inferEntry names the offer of a node of release 0.3, which sends no entry, so that a rollback after its upgrade withdraws it.
func inferEntry(header http.Header) string {
	group := cmp.Or(header.Get(api.HeaderModelGroup), header.Get(api.HeaderGroup))
	entry := group + "." + cmp.Or(header.Get("Acfl-Model-Version"), header.Get(api.HeaderVersion)) + ".0"
	if group == "0" || len(entry) > api.MaxEntryBytes {
		return api.InitialEntry
	}
	return entry
}

// sendCheckIn repeats a check-in whose training URL has expired, each time with a new retry timeout. The next check-in names the
// served model in Acfl-Have, so it is fast unless that model was replaced too. The last check-in neither
// evaluates nor states that it decides, so it has no training URL.
func (c *Client) sendCheckIn(ctx context.Context, r request, mode checkInMode) (*Assignment, http.Header, error) {
	held := c.cluster.models.findModel(c.lastETag)
	for index := 0; ; index++ {
		if held != nil {
			r.header.Set(api.HeaderHave, held.etag)
		}
		if r.header.Del(api.HeaderEvaluate); mode.isEvaluator && index < maxOfferCount {
			r.header.Set(api.HeaderEvaluate, api.EvaluateOffer)
		}
		if r.header.Del(api.HeaderDecide); mode.isDeciding && index < maxOfferCount {
			r.header.Set(api.HeaderDecide, api.HeaderTrue)
		}
		assignment, header, err := c.downloadModels(ctx, r, held)
		expiry, isExpired := errors.AsType[trainingModelExpiredError](err)
		if !isExpired {
			return assignment, header, err
		}
		if held = nil; expiry.served.etag != "" {
			held = expiry.served
		}
	}
}

// GetGroupModel returns the model of group, or of its successor if it was merged or retired.
func (c *Client) GetGroupModel(ctx context.Context, group uint64) (GroupModel, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return GroupModel{}, err
	}
	defer endCall()
	assignment, _, err := c.downloadModels(ctx, c.newRequest(http.MethodGet, fmt.Sprintf("/v1/groups/%d/model", group)), nil)
	if err != nil {
		return GroupModel{}, err
	}
	return assignment.GroupModel, nil
}

// GetLatestReceipt returns the receipt of the client's last accepted update.
// The error has api.CodeReceiptNotFound if there is none.
func (c *Client) GetLatestReceipt(ctx context.Context) (api.Receipt, error) {
	return sendJSON[api.Receipt](ctx, c.cluster.sender, c.newRequest(http.MethodGet, c.path+"/updates/latest"))
}

// downloadModels returns an assignment with only its models. It discards a reply below the version floor, and tries another node.
func (c *Client) downloadModels(ctx context.Context, r request, held *Model) (_ *Assignment, header http.Header, err error) {
	var model GroupModel
	var candidate *Model
	r.header.Set(api.HeaderEncoding, string(c.cluster.downloadEncoding))
	r.header.Set(api.HeaderFrozen, api.FrozenOmit)
	r.readReply = func(reply *http.Response) (err error) {
		header = reply.Header
		if err := c.cluster.verifyReplyTask(ctx, header, c.options.Token); err != nil {
			return err
		}
		if model.Group, model.Version, err = parseModelHeaders(header); err != nil {
			return err
		}
		if model.Version < c.state.VersionFloor {
			return fmt.Errorf("model version %d is below version %d, which this client has received", model.Version, c.state.VersionFloor)
		}
		// A download can fail, and a later check-in of the call need not repeat the withdrawal.
		c.advanceState(c.state.applyWithdrawal(r.header, header))
		model.Model, err = c.readModel(ctx, reply, model.Group, held)
		if candidate = nil; err == nil && header.Get(api.HeaderTrainingURL) != "" {
			candidate, err = c.getNamedModel(ctx, model.Group, header.Get(api.HeaderTrainingURL))
			if errors.Is(err, errModelExpired) && r.header.Get(api.HeaderEvaluate)+r.header.Get(api.HeaderDecide) != "" {
				return permanentError{trainingModelExpiredError{err, model.Model}}
			}
		}
		return err
	}
	if err := c.cluster.sender.sendRequest(ctx, r); err != nil {
		return nil, nil, err
	}
	next := c.state
	next.VersionFloor = model.Version
	next.Received = cmp.Or(getOpaqueHeader(header, api.HeaderReceived, api.MaxReceivedBytes), next.Received)
	c.advanceState(next)
	c.base = cmp.Or(model.base, c.base)
	model.Model = c.cluster.copyUnlessShared(model.Model)
	return &Assignment{GroupModel: model, candidate: candidate}, header, nil
}

func (c *Client) newRequest(method, path string) request {
	return request{method: method, path: path, header: http.Header{}, token: c.options.Token, affinity: &c.affinity, isURLVerified: true}
}

// beginCall takes c.mutex, unless the Client is closed.
func (c *Client) beginCall() (endCall func(), _ error) {
	if c.mutex.Lock(); c.isClosed {
		c.mutex.Unlock()
		return nil, errors.New("the Client is closed")
	}
	return c.mutex.Unlock, nil
}
