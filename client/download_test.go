package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// meteredTransport counts body bytes by URL, and breaks each reply with an ETag after maxReplyBytes, unless that is 0.
type meteredTransport struct {
	maxReplyBytes int
	mutex         sync.Mutex
	bytesByURL    map[string]int
	// refusedUploadBytes has the size of each upload that got a 503 with Retry-After, as from a busy node. bytesByURL omits them.
	refusedUploadBytes []int
}

func (m *meteredTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(reply.Body)
	if err := errors.Join(err, reply.Body.Close()); err != nil {
		return nil, err
	}
	finalErr := io.EOF
	if m.maxReplyBytes > 0 && len(body) > m.maxReplyBytes && reply.Header.Get("ETag") != "" {
		body, finalErr = body[:m.maxReplyBytes], io.ErrUnexpectedEOF
	}
	reply.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(finalErr)))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	byteCount := len(body) + int(request.ContentLength)
	if request.Method == http.MethodPut && reply.StatusCode == http.StatusServiceUnavailable && reply.Header.Get("Retry-After") != "" {
		m.refusedUploadBytes = append(m.refusedUploadBytes, byteCount)
	} else {
		m.bytesByURL[request.URL.String()] += byteCount
	}
	return reply, nil
}

func (m *meteredTransport) countBytes(urlPart string) (byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for url, count := range m.bytesByURL {
		if strings.Contains(url, urlPart) {
			byteCount += count
		}
	}
	return byteCount
}

func TestLargeModelTransfers(t *testing.T) {
	const parameterCount, frozenBytes = client.MinPackedParameterCount, 9 << 20
	ctx, random := t.Context(), rand.New(rand.NewPCG(1, 1))
	endpoints := clustertest.Start(t, localcluster.Options{NodeCount: 3}).GetEndpoints()
	admin := require.Value(client.NewAdmin(client.Options{Endpoints: endpoints}, ""))
	defer admin.Close()
	frozen := client.Tensor{
		DType: "BF16", Shape: []int{frozenBytes / 2}, Data: tensor.EncodeFloats(tensor.DrawNormal(random, frozenBytes/4, 1)),
	}
	schema := require.Value(admin.CreateTask(ctx, require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"w": tensor.DrawNormal(random, parameterCount, 0.1)},
		Frozen:     map[string]client.Tensor{"base": frozen},
	})), api.WithAudit))
	signature, deviceCount := tensor.DrawNormal(random, schema.SignatureSize, 1), 0

	// startDevice simulates a new process, which uses another node than the last one did.
	startDevice := func(options client.Options, maxReplyBytes int) (*client.Client, *client.Assignment, *meteredTransport) {
		deviceCount++
		meter := &meteredTransport{maxReplyBytes: maxReplyBytes, bytesByURL: map[string]int{}}
		options.Endpoints, options.HTTPClient = []string{endpoints[deviceCount%len(endpoints)]}, &http.Client{Transport: meter}
		cluster := require.Value(client.Connect(ctx, options))
		t.Cleanup(cluster.Close)
		device := require.Value(cluster.NewClient(fmt.Sprint("device-", deviceCount), client.ClientOptions{}))
		return device, require.Value(device.CheckIn(ctx, signature)), meter
	}
	trainerOptions, phoneOptions := client.Options{CacheDirectory: t.TempDir()}, client.Options{CacheDirectory: t.TempDir()}
	var uploadCount, refusedCount int
	defer func() {
		require.True(t, refusedCount <= uploadCount/2, "%d of %d uploads were refused at least once", refusedCount, uploadCount)
	}()
	uploadUpdates := func(updateCount int, deviation float64) {
		for range updateCount {
			device, assignment, meter := startDevice(trainerOptions, 0)
			delta := client.Parameters{"w": tensor.DrawNormal(random, parameterCount, deviation)}
			require.Value(device.Upload(ctx, assignment, client.Update{Delta: delta, Signature: signature, ExampleCount: 1}))
			uploadCount, refusedCount = uploadCount+1, refusedCount+min(1, len(meter.refusedUploadBytes))
			byteCounts := slices.Concat(meter.refusedUploadBytes, []int{meter.countBytes("/updates/")})
			if slices.Max(byteCounts) > parameterCount*6/10 {
				t.Errorf("the upload's attempts have %d bytes for %d parameters", byteCounts, parameterCount)
			}
		}
		require.Value(admin.Flush(ctx, api.FlushRequest{}))
	}

	_, first, meter := startDevice(phoneOptions, 4<<20)
	if actual := first.Frozen["base"]; actual.DType != frozen.DType ||
		!bytes.Equal(actual.Data, frozen.Data) || meter.countBytes("/frozen") > frozenBytes+200 {
		t.Fatalf("the resumed download of the frozen tensor is wrong, or took %d bytes", meter.countBytes("/frozen"))
	}
	uploadUpdates(8, 0.05)
	// Momentum continues that step for a few releases.
	uploadUpdates(8, 0.001)
	uploadUpdates(8, 0.001)
	uploadUpdates(8, 0.001)
	_, _, meter = startDevice(phoneOptions, 0)
	wholeBytes := meter.countBytes(api.ModelsPath)
	if meter.countBytes("/v1/task/") > 0 || meter.countBytes("/checkins") > wholeBytes/10 {
		t.Errorf("transferred %v, expected a whole base, no packed values in the check-in and no reference", meter.bytesByURL)
	}
	uploadUpdates(8, 0.001)
	_, expected, meter := startDevice(phoneOptions, 0)
	if byteCount := meter.countBytes("?base="); byteCount == 0 || meter.countBytes(api.ModelsPath) > wholeBytes*2/3 {
		t.Errorf("transferred %v, expected a difference of bases that is smaller than %d bytes", meter.bytesByURL, wholeBytes)
	}
	exact := require.Value(client.DecodeParameters(schema, require.Value(admin.ExportModel(ctx, expected.Group)).Body))["w"]
	if share := tensor.SquaredDistance(expected.Parameters["w"],
		exact) / tensor.SquaredDistance(first.Parameters["w"], exact); !(share < 0.2) {
		t.Errorf("the squared error of the packed model is %v of the learned change", share)
	}

	assertModel := func(t *testing.T, options client.Options, maxReplyBytes int) *meteredTransport {
		_, actual, meter := startDevice(options, maxReplyBytes)
		if !slices.Equal(actual.Parameters["w"], expected.Parameters["w"]) {
			t.Error("the model differs from the one that was decoded through a chain of bases")
		}
		return meter
	}
	t.Run("stored base", func(t *testing.T) {
		if meter := assertModel(t, phoneOptions, 0); meter.countBytes(api.ModelsPath) > 0 {
			t.Errorf("transferred %v, expected no base", meter.bytesByURL)
		}
	})
	t.Run("interrupted check-in", func(t *testing.T) {
		checkInBytes := meter.countBytes("/checkins")
		if meter := assertModel(t, phoneOptions,
			(checkInBytes-schema.SignatureSize)/2); meter.countBytes("/checkins")+meter.countBytes(api.ModelsPath) != checkInBytes {
			t.Errorf("transferred %v, expected %d bytes in all", meter.bytesByURL, checkInBytes)
		}
	})
	t.Run("interrupted base", func(t *testing.T) {
		var byteCounts []int
		for _, maxReplyBytes := range []int{0, wholeBytes * 2 / 3} {
			require.NoError(t, os.Remove(filepath.Join(phoneOptions.CacheDirectory, "base")))
			byteCounts = append(byteCounts, assertModel(t, phoneOptions, maxReplyBytes).countBytes(api.ModelsPath))
		}
		if byteCounts[0] != byteCounts[1] {
			t.Errorf("the resumed base took %d bytes, expected %d", byteCounts[1], byteCounts[0])
		}
	})
	t.Run("model URL", func(t *testing.T) {
		if meter := assertModel(t, client.Options{UseModelURLs: true}, 0); meter.countBytes("/checkins") > schema.SignatureSize+500 {
			t.Errorf("transferred %v, expected no model in the check-in", meter.bytesByURL)
		}
	})
	t.Run("damaged cache files", func(t *testing.T) {
		for _, name := range []string{"base", "frozen", "reference"} {
			path := filepath.Join(phoneOptions.CacheDirectory, name)
			content := require.Value(os.ReadFile(path))
			content[len(content)/2] ^= 0x10
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		if meter := assertModel(t, phoneOptions, 0); meter.countBytes("/frozen") == 0 || meter.countBytes("/reference") == 0 {
			t.Errorf("transferred %v, expected every file again", meter.bytesByURL)
		}
	})
	t.Run("only released models have a URL", func(t *testing.T) {
		getReply := func(path string) *http.Response {
			reply := require.Value(http.Get(endpoints[0] + path))
			require.NoError(t, reply.Body.Close())
			return reply
		}
		var served, working api.Model
		for served.ETag == working.ETag {
			uploadUpdates(1, 0.001)
			served, working = require.Value(admin.ExportModel(ctx, expected.Group)), require.Value(admin.ExportWorkingModel(ctx, expected.Group))
		}
		for etag, status := range map[string]int{served.ETag: http.StatusOK, working.ETag: http.StatusNotFound} {
			name := strings.TrimSuffix(etag[1:], `-f32+frozen"`) + "-packed1"
			if reply := getReply(api.FormatModelURL(name, "unknown")); reply.StatusCode != status || reply.Request.URL.RawQuery != "" { //nolint:bodyclose // getReply closes it.
				t.Errorf("%s has status %d, expected %d after a redirect", reply.Request.URL, reply.StatusCode, status)
			}
		}
	})
}
