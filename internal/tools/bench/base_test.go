package bench

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/tools/bench/fakecluster"
)

func TestEveryCheckInDownloadsItsBaseUnlessClientsKeepThem(t *testing.T) {
	const wholeBytes, releaseCount = 100_000, 3
	for _, keepsBases := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var wholeCount, differenceCount atomic.Uint64
			server := startServer(t, func(_ *fakecluster.Cluster, w http.ResponseWriter, r *http.Request) bool {
				switch name := fmt.Sprint("release-", time.Now().Unix()); {
				case strings.HasSuffix(r.URL.Path, "/checkins"):
					w.Header().Set(api.HeaderModelURL, api.FormatModelURL(name, name))
					return false
				case !strings.HasPrefix(r.URL.Path, api.ModelsPath):
					return false
				case r.URL.Query().Has("base"):
					differenceCount.Add(1)
				default:
					wholeCount.Add(1)
					w.Header().Set("Content-Length", fmt.Sprint(wholeBytes))
					_, _ = w.Write(make([]byte, wholeBytes))
				}
				return true
			})
			config := &server.options.Config
			config.KeepsBases, config.DurationSeconds, config.Rate, config.Connections = keepsBases, releaseCount, 40, ConnectionsNew
			report := runBenchmark(t, server.options)
			assertVerified(t, report)
			isExpected := wholeCount.Load() == report.AcknowledgedCount && differenceCount.Load() == 0
			if clientCount := uint64(config.ClientCount); keepsBases {
				isExpected = wholeCount.Load() <= clientCount && differenceCount.Load() > 0 &&
					differenceCount.Load() <= (releaseCount-1)*clientCount
			}
			if !isExpected || report.ReceivedBytes < wholeCount.Load()*wholeBytes {
				t.Errorf("keepsBases = %t: %d check-ins got %d whole bases and %d differences in %d bytes",
					keepsBases, report.AcknowledgedCount, wholeCount.Load(), differenceCount.Load(), report.ReceivedBytes)
			}
			// The generator itself has a few connections.
			if count := server.connectionCount.Load(); count > report.AcknowledgedCount+2*verifyConcurrency {
				t.Errorf("%d check-ins opened %d connections, expected one each", report.AcknowledgedCount, count)
			}
		})
	}
}
