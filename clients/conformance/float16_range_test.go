package conformance

import (
	"math"
	"strings"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
)

func init() { suites["small_model"].scenarios["float16_range"] = checkFloat16Range }

func checkFloat16Range(t *testing.T, d *device) {
	if strings.HasSuffix(t.Name(), "/java") {
		t.Skip("the Java client has no f16 encoding")
	}
	d.encoding = api.EncodingF16
	d.checkIn()
	d.injectFaults(kindUpload, sendProblem(api.CodeTicketExpired))
	d.requireError("upload 320000 1", string(api.CodeTicketExpired))
	delta, _ := d.decodeLastDelta()
	require.True(t, math.Abs(float64(delta[0])-320_000) < 1, "the delta starts with %v, expected 320000", delta[0])
}
