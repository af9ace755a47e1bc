package verify

import (
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/xfail"
)

func TestLoadCanSendPackedUpdates(t *testing.T) {
	options := Options{Rate: 1, Duration: time.Minute, ParameterCount: 1024, SignatureSize: 1, Encoding: api.EncodingI8, RecoveryTimeout: time.Minute}
	require.NoError(t, options.Validate())
	options.Encoding = api.EncodingPacked
	require.NoError(xfail.Mark(t), options.Validate())
}
