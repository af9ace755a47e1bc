package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
)

// scopedTransport sends a request on the connections of its context's scope, or else on the shared ones.
type scopedTransport struct {
	shared *http.Transport
	mode   ConnectionMode
	// randomHosts, if set, replace the host of every request.
	randomHosts []string
}

// connectionScope belongs to one check-in, whose requests are sequential.
type connectionScope struct {
	transport *http.Transport
	// host is the element of randomHosts that gave the last successful reply, if any.
	host string
	// byteCounts has only the bytes of the bodies.
	byteCounts Counts
	// requestedModelCount is the length of the last api.HeaderEvaluationURLs.
	requestedModelCount int
	// evaluationStart is when the client had the served model, if the cluster asked it to evaluate.
	evaluationStart time.Time
	// trainingURL names the candidate, whose download is the first step of an evaluation.
	trainingURL string
	// baseName names the base of packed models that the client holds, if any.
	baseName string
	// namedBase is the base that the last check-in named.
	namedBase string
	// isHeadersOnly makes a check-in return no model, and answers each request for one locally.
	isHeadersOnly bool
	// isAsking does the same during the first check-in of a round, whose reply sets invitation and isDeferred.
	isAsking, isDeferred bool
	invitation           string
	// lastCheckIn is the last check-in that a node answered with a model's URL.
	lastCheckIn *http.Request
	// isBaseRefused is set if a node answered the request for a difference with the whole base.
	isBaseRefused bool
}

func (s *connectionScope) startEvaluation() {
	if s.evaluationStart.IsZero() {
		s.evaluationStart = time.Now()
	}
}

func (s *connectionScope) skipsModels() bool { return s.isHeadersOnly || s.isAsking }

// addCheckInHeaders returns a copy of request with the headers of the scope's state.
func (s *connectionScope) addCheckInHeaders(request *http.Request) *http.Request {
	request = request.Clone(request.Context())
	if s.skipsModels() {
		request.Header.Set("Prefer", api.PreferMinimal)
	}
	if s.isAsking {
		request.Header.Set(api.HeaderAsk, api.HeaderTrue)
		request.Header.Set(api.HeaderDecide, api.HeaderTrue)
		request.Header.Set(api.HeaderEvaluate, api.EvaluateOffer)
	} else if s.invitation != "" {
		request.Header.Set(api.HeaderInvitation, s.invitation)
	}
	// The model that an earlier check-in only named is not held.
	request.Header.Del(api.HeaderHave)
	return request
}

type scopeKey struct{}

// hideEndpoints returns a transport that chooses among endpoints at random, and the one endpoint for its client.
func (t scopedTransport) hideEndpoints(endpoints []string) (scopedTransport, []string, error) {
	for _, endpoint := range endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil {
			return t, nil, err
		}
		t.randomHosts = append(t.randomHosts, parsed.Host)
	}
	return t, endpoints[:1], nil
}

func (t scopedTransport) RoundTrip(request *http.Request) (reply *http.Response, err error) {
	scope, found := request.Context().Value(scopeKey{}).(*connectionScope)
	if !found {
		scope = &connectionScope{transport: t.shared}
	}
	if scope.skipsModels() && strings.Contains(request.URL.Path, api.ModelsPath) {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: request}, nil
	}
	isCheckIn := strings.HasSuffix(request.URL.Path, "/checkins")
	if isCheckIn {
		request = scope.addCheckInHeaders(request)
	}
	if scope.trainingURL != "" && strings.HasSuffix(request.URL.RequestURI(), scope.trainingURL) {
		scope.startEvaluation()
	}
	if t.randomHosts == nil {
		reply, err = scope.transport.RoundTrip(request)
	} else {
		reply, err = scope.sendToRandomHost(request, t.randomHosts)
	}
	if err == nil && isCheckIn && scope.isAsking {
		scope.invitation, scope.isDeferred = reply.Header.Get(api.HeaderInvitation), reply.Header.Get(api.HeaderNextUpload) != ""
		// Client.CheckIn requires these headers, which the reply to api.HeaderAsk lacks.
		for _, name := range []string{api.HeaderVersion, api.HeaderLastSequence, api.HeaderSettingsVersion} {
			reply.Header.Set(name, "0")
		}
	}
	if err == nil {
		scope.byteCounts.addCounts(Counts{SentBytes: uint64(request.ContentLength), ReceivedBytes: uint64(max(0, reply.ContentLength))})
		scope.trainingURL = cmp.Or(reply.Header.Get(api.HeaderTrainingURL), scope.trainingURL)
		if urls := reply.Header.Get(api.HeaderEvaluationURLs); urls != "" {
			scope.requestedModelCount = len(strings.Fields(urls))
		}
		return t.transferBase(scope, request, reply)
	}
	return reply, err
}

// sendToRandomHost acts like a DNS name with several addresses: only a failed dial leads to the next host.
func (s *connectionScope) sendToRandomHost(request *http.Request, hosts []string) (reply *http.Response, err error) {
	hosts = slices.Clone(hosts)
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if s.host != "" {
		hosts, s.host = slices.Insert(hosts, 0, s.host), ""
	}
	for _, host := range hosts {
		attempt := request.Clone(request.Context())
		attempt.URL.Host, attempt.Host = host, ""
		if request.GetBody != nil {
			if attempt.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
		if reply, err = s.transport.RoundTrip(attempt); err == nil && reply.StatusCode < http.StatusBadRequest {
			s.host = host
		}
		if failure, found := errors.AsType[*net.OpError](err); !found || failure.Op != "dial" {
			break
		}
	}
	return reply, err
}

// scopeConnections gives the requests of the returned context their own connections, unless they are pooled.
func (t scopedTransport) scopeConnections(ctx context.Context) (scoped context.Context, closeConnections func()) {
	scope := &connectionScope{transport: t.shared}
	ctx = context.WithValue(ctx, scopeKey{}, scope)
	if t.mode == ConnectionsPooled {
		return ctx, func() {}
	}
	scope.transport = t.shared.Clone()
	if t.mode == ConnectionsNew {
		scope.transport.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	return ctx, scope.transport.CloseIdleConnections
}
