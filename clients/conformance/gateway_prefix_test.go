package conformance

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
)

func init() { suites["own_task"].scenarios["gateway_prefix"] = checkRedirectBehindPathPrefix }

// checkRedirectBehindPathPrefix redirects each download as a node does, which does not know the gateway's prefix.
func checkRedirectBehindPathPrefix(_ *testing.T, d *device) {
	const prefix = "/api/v1/gateway"
	d.createOwnTask()
	d.endpoints, d.usesModelURLs = []string{d.URL + prefix}, true
	serveGateway := func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if path := strings.TrimPrefix(r.URL.Path, prefix); strings.Contains(path, api.ModelsPath) && r.URL.RawQuery == "" {
			http.Redirect(w, r, path+"?redirected=1", http.StatusTemporaryRedirect)
			return
		}
		http.StripPrefix(prefix, node).ServeHTTP(w, r)
	}
	d.injectPersistentFault(kindDownload, serveGateway)
	d.injectPersistentFault(kindCheckIn, serveGateway)
	d.retryTimeout = 5 * time.Second
	d.checkIn()
	d.requireDownload(prefix+"/tasks/"+d.taskName+api.ModelsPath, true)
}
