package client

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

// net/http reads the environment once, so each vector runs in a process of its own. It opens no connection.
func TestProxySelectionMatchesVectors(t *testing.T) {
	if url := os.Getenv("VECTOR_URL"); url != "" {
		actual, expected := "", os.Getenv("VECTOR_EXPECTED")
		if proxy := require.Value(selectProxy(require.Value(http.NewRequest(http.MethodGet, url, nil)))); proxy != nil {
			actual = proxy.String()
		}
		require.True(t, actual == expected, "the proxy is %q, expected %q", actual, expected)
		return
	}
	var vectors []struct {
		Name, URL, Proxy string
		Environment      map[string]string
	}
	require.NoError(t, json.Unmarshal(readVector("proxy.json"), &vectors))
	for _, vector := range vectors {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		process.Env = []string{"VECTOR_URL=" + vector.URL, "VECTOR_EXPECTED=" + vector.Proxy, "GORACE=atexit_sleep_ms=0"}
		for name, value := range vector.Environment {
			process.Env = append(process.Env, name+"="+value)
		}
		if output, err := process.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", vector.Name, err, output)
		}
	}
}
