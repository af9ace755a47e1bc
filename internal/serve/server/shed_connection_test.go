package server

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/testutil/require"
)

// saturatedCoordinator sheds each check-in before its authentication, and as late as on saturated processors.
type saturatedCoordinator struct{ fakeCoordinator }

func (*saturatedCoordinator) ShedCheckIn() error {
	time.Sleep(5 * stallDelay)
	return api.NewProblem(api.CodeOverloaded, "the processors are saturated")
}

func TestRepeatedlyShedHTTP2ConnectionsGetEveryRefusal(t *testing.T) {
	// The refusals of one connection exceed nonBlockingOutputBytes.
	const requestCount = 30
	verifier, tokens := createTokens(t)
	var err error
	runInSimulatedTime(t, &saturatedCoordinator{}, func(options *Options) {
		options.Verifier = verifier
	}, func(t *testing.T, listener pipeListener) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		var clients errgroup.Group
		for range 3 * maxStalledConnectionCount {
			transport := &http.Transport{Protocols: &protocols, DialContext: listener.dialPipe}
			defer transport.CloseIdleConnections()
			clients.Go(func() error {
				for range requestCount {
					request := require.Value(http.NewRequest(http.MethodPost, "http://localhost/v1/clients/alice/checkins", nil))
					request.Header.Set("Authorization", "Bearer "+tokens[auth.RoleClient])
					if _, err := readReply(transport.RoundTrip(request)); err != nil { //nolint:bodyclose // readReply closes it.
						return err
					}
				}
				return nil
			})
		}
		err = clients.Wait()
		time.Sleep(5 * stallDelay) // The handlers return.
	})
	require.NoError(t, err)
}
