package deploy_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

var (
	uploadCount    = flag.Int("upload-count", 6, "concurrent uploads of TestUploadsResumeAfterResets")
	uploadRate     = flag.Int("upload-rate", 1_000_000, "bytes a second of each of them")
	parameterCount = flag.Int("parameter-count", 200_000, "F32 values in each of them")
	otherRate      = flag.Int("other-rate", 2, "check-ins a second of the clients on fast links")
)

// phone uploads over a slow link by the algorithm of docs/api.md, and resets it at each of resetOffsets.
type phone struct {
	dial         func() (net.Conn, error)
	tlsConfig    *tls.Config
	url, header  string
	body         []byte
	resetOffsets []int
	sentBytes    *atomic.Int64
}

var errReset = errors.New("the link was reset")

func (p *phone) sendUpload() (receipt api.Receipt, _ error) {
	for offset, failureCount := 0, 0; ; {
		reply, err := p.sendAttempt(offset, &receipt)
		switch {
		case err == nil && reply.StatusCode == http.StatusOK:
			return receipt, nil
		case err == nil && reply.StatusCode == http.StatusConflict:
			if offset, err = strconv.Atoi(reply.Header.Get(api.HeaderUploadOffset)); err != nil {
				return receipt, err
			}
		default:
			if failureCount++; failureCount > 30 {
				return receipt, fmt.Errorf("attempt %d got the reply %+v: %w", failureCount, reply, err)
			}
			offset = len(p.body)
			time.Sleep(time.Second)
		}
	}
}

// sendAttempt returns a reply without its body.
func (p *phone) sendAttempt(offset int, receipt *api.Receipt) (http.Response, error) {
	socket, err := p.dial()
	if err != nil {
		return http.Response{}, err
	}
	defer socket.Close()
	connection := tls.Client(socket, p.tlsConfig)
	method, header := http.MethodPut, p.header
	if offset > 0 {
		method, header = http.MethodPost, fmt.Sprintf("%s%s: %d\r\n", header, api.HeaderUploadOffset, offset)
	}
	_, err = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n",
		method, p.url, header, len(p.body)-offset)
	for part := range slices.Chunk(p.body[offset:], *uploadRate/20) {
		time.Sleep(time.Second / 20)
		if len(p.resetOffsets) > 0 && offset >= p.resetOffsets[0] {
			p.resetOffsets, err = p.resetOffsets[1:], errReset
			if tcp, ok := socket.(*net.TCPConn); ok {
				err = errors.Join(err, tcp.SetLinger(0))
			}
		}
		if err != nil {
			return http.Response{}, err
		}
		_, err = connection.Write(part)
		offset += len(part)
		p.sentBytes.Add(int64(len(part)))
	}
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return http.Response{}, err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		err = json.NewDecoder(reply.Body).Decode(receipt)
	}
	return http.Response{StatusCode: reply.StatusCode, Header: reply.Header}, err
}

type uploadFixture struct {
	*testing.T
	nodes  *localcluster.Cluster
	admin  *client.Admin
	taskID string
	body   []byte
	client *http.Client
}

func startUploadFixture(t *testing.T) *uploadFixture {
	nodes := clustertest.Start(t, localcluster.Options{
		NodeCount: 3, Secure: true, Configure: func(c *config.Config) { c.Grouping.InitialSeeds, c.Grouping.SpareSeeds = 2, 0 },
	})
	f := &uploadFixture{T: t, nodes: nodes, client: &http.Client{Transport: client.NewTransport(nodes.Credentials.RootCAs)}}
	f.admin = require.Value(
		client.NewAdmin(client.Options{Endpoints: nodes.GetEndpoints(), RootCAs: nodes.Credentials.RootCAs}, nodes.Credentials.AdminToken))
	t.Cleanup(f.admin.Close)
	values := make([]float32, *parameterCount)
	for index := range values {
		values[index] = float32(index%1009) / 1000
	}
	spec := client.TaskSpec{Parameters: client.Parameters{"weight": values}, Options: api.TaskOptions{SignatureSize: 1}}
	f.taskID = require.Value(f.admin.CreateTask(t.Context(), require.Value(client.EncodeTask(spec)))).TaskID
	var builder tensor.Builder
	builder.AddFloats("weight", []int{len(values)}, values, tensor.F32)
	builder.AddFloats(api.SignatureTensor, []int{1}, []float32{1}, tensor.F32)
	f.body = builder.Encode()
	return f
}

// sendRequest returns the header of a successful reply of node nodeIndex.
func (f *uploadFixture) sendRequest(nodeIndex int, method, path string, header http.Header, body []byte) (http.Header, error) {
	request, err := http.NewRequest(method, f.nodes.GetEndpoints()[nodeIndex%3]+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	reply, err := f.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	if reply.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s got status %d: %s", method, path, reply.StatusCode, content)
	}
	return reply.Header, err
}

// checkIn returns the headers of the client's upload.
func (f *uploadFixture) checkIn(nodeIndex int, clientID string) (http.Header, error) {
	header := http.Header{"Authorization": {"Bearer " + require.Value(f.nodes.Credentials.IssueClientToken(clientID))}}
	header.Set(api.HeaderTask, f.taskID)
	header.Set("Prefer", api.PreferMinimal)
	var builder tensor.Builder
	builder.AddFloats(api.SignatureTensor, []int{1}, []float32{1}, tensor.F32)
	reply, err := f.sendRequest(nodeIndex, http.MethodPost, "/v1/clients/"+clientID+"/checkins", header, builder.Encode())
	return http.Header{
		"Authorization": header["Authorization"], api.HeaderTicket: {reply.Get(api.HeaderTicket)}, api.HeaderExampleCount: {"1"},
	}, err
}

// runOtherClients uploads at otherRate in an open loop until ctx ends, and returns the sorted latencies of the successes.
func (f *uploadFixture) runOtherClients(ctx context.Context) (latencies []time.Duration, failureCount int) {
	var mutex sync.Mutex
	var sending sync.WaitGroup
	for index, startTime := 0, time.Now(); syncutil.Sleep(ctx, time.Until(startTime)); index++ {
		intendedTime, clientID := startTime, fmt.Sprint("other-", index)
		startTime = startTime.Add(time.Second / time.Duration(*otherRate))
		sending.Go(func() {
			header, err := f.checkIn(index, clientID)
			if err == nil {
				_, err = f.sendRequest(index, http.MethodPut, "/v1/clients/"+clientID+"/updates/1", header, f.body)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				latencies = append(latencies, time.Since(intendedTime))
			} else if failureCount++; failureCount == 1 {
				f.Log(err)
			}
		})
	}
	sending.Wait()
	slices.Sort(latencies)
	return latencies, failureCount
}

// preparePhones checks in uploadCount clients. Each connection of one goes to the next node, unless p is set.
func (f *uploadFixture) preparePhones(p *proxy, sentBytes *atomic.Int64) (phones []*phone) {
	digest := sha256.Sum256(f.body)
	for index := range *uploadCount {
		clientID, nodeIndex := fmt.Sprint("phone-", index), index
		var header strings.Builder
		require.NoError(f, require.Value(f.checkIn(index, clientID)).Write(&header))
		phones = append(phones, &phone{
			url: fmt.Sprintf("/v1/clients/%s/updates/1?sha256=%x", clientID, digest), header: header.String(), body: f.body,
			resetOffsets: []int{len(f.body) / 2, len(f.body) * 9 / 10}, sentBytes: sentBytes,
			tlsConfig: &tls.Config{RootCAs: f.nodes.Credentials.RootCAs, ServerName: "localhost"},
			dial: func() (net.Conn, error) {
				if p != nil {
					return p.transport.DialContext(f.Context(), "", "")
				}
				nodeIndex += 1 + nodeIndex%2
				return net.Dial("tcp", f.getAddress(nodeIndex%3))
			},
		})
	}
	return phones
}

func (f *uploadFixture) getAddress(nodeIndex int) string {
	return strings.TrimPrefix(f.nodes.GetEndpoints()[nodeIndex], "https://")
}

// journal/resumable-uploads.md has the figures for -upload-count 2000 -upload-rate 32000 -other-rate 50.
func TestUploadsResumeAfterResets(t *testing.T) {
	t.Run("direct", func(t *testing.T) { startUploadFixture(t).checkResumption(nil) })
	t.Run("nginx", func(t *testing.T) {
		requireSuccess(t, "nginx", "-v")
		f := startUploadFixture(t)
		f.checkResumption(new(startProxyForAddresses(t, f.nodes, f.getAddress(0), f.getAddress(1))))
	})
}

func (f *uploadFixture) checkResumption(p *proxy) {
	var sentBytes atomic.Int64
	var sending, others sync.WaitGroup
	phones := f.preparePhones(p, &sentBytes)
	ctx, stopOthers := context.WithCancel(f.Context())
	var latencies []time.Duration
	var failureCount int
	others.Go(func() { latencies, failureCount = f.runOtherClients(ctx) })
	// The starts take half of an upload's duration, so all uploads are in progress together.
	startInterval := time.Duration(len(f.body)) * time.Second / time.Duration(*uploadRate*2*len(phones))
	for index, phone := range phones {
		sending.Go(func() {
			time.Sleep(time.Duration(index) * startInterval)
			if receipt, err := phone.sendUpload(); err != nil || receipt.Sequence != 1 || len(phone.resetOffsets) > 0 {
				f.Errorf("%s got the receipt %+v before the resets at %v: %v", phone.url, receipt, phone.resetOffsets, err)
			}
		})
	}
	sending.Wait()
	stopOthers()
	others.Wait()
	require.Value(f.admin.Flush(f.Context(), api.FlushRequest{}))
	extraCount := int(require.Value(f.admin.GetStatus(f.Context())).AcceptedUpdateCount) - len(phones) - len(latencies)
	require.True(f, extraCount >= 0 && extraCount <= failureCount, "the accepted updates exceed the receipts by %d", extraCount)
	byteRatio := float64(sentBytes.Load()) / float64(len(phones)*len(f.body))
	require.True(f, byteRatio <= 1.15, "the phones sent %.3f times their bytes, expected at most 1.15", byteRatio)
	f.Logf("the phones sent %.3f times their bytes; the other clients had %d failures", byteRatio, failureCount)
	if len(latencies) > 0 {
		f.Logf("their p50 is %v, and their p99 %v", latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	}
}
