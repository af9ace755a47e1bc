package main

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

func TestServedModelConvergesToTheData(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	var output strings.Builder
	require.NoError(t, trainDevices(t.Context(), cluster.GetEndpoints()[0], &output))
	t.Log(output.String())
	_, lastLine, _ := strings.Cut(output.String(), fmt.Sprintf("round %d: ", roundCount))
	var x, y float64
	if _, err := fmt.Sscanf(lastLine, "deployed [%f %f]", &x, &y); err != nil || math.Hypot(x-8, y+4) > 2 {
		t.Errorf("the last deployed model is [%v %v] (%v), expected it within 2 of [8 -4]", x, y, err)
	}
}
