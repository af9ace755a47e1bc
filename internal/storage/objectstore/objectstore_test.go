package objectstore

import (
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

func TestUnclearLocationIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"s3:", "~", "old.backups"} {
		require.NoError(t, os.Mkdir(name, 0o700))
	}
	for _, location := range []string{
		"", "-", "s3:host/bucket", "s3:/bucket", "s3:bucket", "s3//bucket", "s3/bucket", "S3://bucket", " s3://bucket", "s3;//bucket",
		"gs://bucket", "/mnt/s3://bucket", "user@host:/backups", "bucket.example.com/acfl", "~/backups", "$DESTINATION", `"/backups"`,
	} {
		_, err := Open(location, nil)
		require.True(t, err != nil, "%q is accepted", location)
	}
	for _, location := range []string{"/mnt/a:b", "backups", "new backups/12:00", "./s3:", "../a.b", ".", "old.backups/acfl"} {
		_, err := Open(location, nil)
		require.NoError(t, err)
	}
}

func openMockBucket(t *testing.T, handler http.HandlerFunc) Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	variables := map[string]string{EndpointVariable: server.URL, AccessKeyVariable: "access", SecretKeyVariable: "secret"}
	return require.Value(Open("s3://bucket/a b", func(name string) string { return variables[name] }))
}

// The server has no continuation tokens, and replies with one key at a time.
func TestListingIsCompleteOrFails(t *testing.T) {
	keys := []string{"task/\x01", "task/a+b", "task/c"}
	for _, ignoresMarker := range []bool{false, true} {
		listed, err := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			index := 0
			for !ignoresMarker && "a b/"+keys[index] <= request.FormValue("marker") {
				index++
			}
			key, encoding := "a b/"+keys[index], request.FormValue("encoding-type")
			if encoding == "url" {
				key = url.QueryEscape(key)
			}
			fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated><EncodingType>%s</EncodingType>"+
				"<Contents><Key>%s</Key></Contents></ListBucketResult>", index < len(keys)-1, encoding, key)
		}).List(t.Context(), "task/")
		if ignoresMarker {
			require.ErrorContains(t, err, "truncated")
		} else {
			require.True(t, err == nil && slices.Equal(listed, keys), "listed %q with error %v, expected %q", listed, err, keys)
		}
	}
}

func TestReplyThatIsNoListingFails(t *testing.T) {
	for body, isListing := range map[string]bool{
		"": false, `<?xml version="1.0" encoding="UTF-8"?>`: false, "<html><body>maintenance</body></html>": false,
		"<Error><Code>InternalError</Code></Error>":                             false,
		"<ListBucketResult><Name>bucket</Name></ListBucketResult>":              true,
		"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>": true,
	} {
		_, err := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }).List(t.Context(), "task/")
		require.True(t, (err == nil) == isListing, "the reply %q gives the error %v", body, err)
	}
}

func TestRequestsSuitProxiesAndObjectLock(t *testing.T) {
	store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if authorization := request.Header.Get("Authorization"); strings.Contains(authorization, "accept-encoding") {
			t.Errorf("the signature covers a header that proxies rewrite: %s", authorization)
		}
		switch request.Method {
		case http.MethodPut:
			checksum := md5.Sum(require.Value(io.ReadAll(request.Body)))
			if actual := request.Header.Get("Content-MD5"); actual != base64.StdEncoding.EncodeToString(checksum[:]) {
				t.Errorf("Content-MD5 is %q, expected that of the body", actual)
			}
		case http.MethodGet:
			writer.Header().Set("Content-Encoding", "gzip")
			compressor := gzip.NewWriter(writer)
			defer compressor.Close()
			fmt.Fprint(compressor, "content")
		case http.MethodDelete:
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	})
	require.NoError(t, store.Put(t.Context(), "key", []byte("content")))
	content := require.Value(store.Get(t.Context(), "key"))
	require.True(t, string(content) == "content", "the object is %q", content)
	require.NoError(t, store.Delete(t.Context(), "missing"))
}
