package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
)

// The environment variables of an S3 location. Nothing else configures the client: it has no default host or credentials.
const (
	EndpointVariable     = "AWS_ENDPOINT_URL"
	AccessKeyVariable    = "AWS_ACCESS_KEY_ID"
	SecretKeyVariable    = "AWS_SECRET_ACCESS_KEY"
	sessionTokenVariable = "AWS_SESSION_TOKEN"
	regionVariable       = "AWS_REGION"
	authorityVariable    = "AWS_CA_BUNDLE"
)

const (
	attemptTimeout      = 2 * time.Minute
	maxAttemptCount     = 5
	idleConnectionCount = 32
)

type s3Store struct {
	client *s3.Client
	// prefix is empty or ends with "/".
	bucket, prefix string
}

func openS3(bucketPath string, getVariable func(string) string) (Store, error) {
	// A secret that was created from a file often ends with a line break.
	getValue := func(name string) string { return strings.TrimSpace(getVariable(name)) }
	bucket, prefix, _ := strings.Cut(bucketPath, "/")
	if bucket == "" {
		return nil, fmt.Errorf("s3://%s names no bucket", bucketPath)
	}
	for _, name := range []string{EndpointVariable, AccessKeyVariable, SecretKeyVariable} {
		if getValue(name) == "" {
			return nil, fmt.Errorf("s3://%s requires the environment variable %s", bucketPath, name)
		}
	}
	endpoint, err := url.Parse(getValue(EndpointVariable))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("%s is %q, expected https://HOST or http://HOST", EndpointVariable, getValue(EndpointVariable))
	}
	transport, err := newTransport(getValue(authorityVariable))
	if err != nil {
		return nil, err
	}
	credentials := aws.Credentials{
		AccessKeyID: getValue(AccessKeyVariable), SecretAccessKey: getValue(SecretKeyVariable),
		SessionToken: getValue(sessionTokenVariable),
	}
	client := s3.New(s3.Options{
		// With the path style, the bucket's name does not change the host.
		BaseEndpoint: new(endpoint.String()), UsePathStyle: true,
		Region:      cmp.Or(getValue(regionVariable), "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		HTTPClient:  bufferingClient{transport}, RetryMaxAttempts: maxAttemptCount,
		// Not every S3-compatible server supports the optional checksums.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		APIOptions:                 []func(*middleware.Stack) error{omitAcceptEncoding},
	})
	if prefix = strings.Trim(path.Clean("/"+prefix), "/"); prefix != "" {
		prefix += "/"
	}
	return s3Store{client, bucket, prefix}, nil
}

// omitAcceptEncoding keeps that header, which proxies rewrite, out of the signature.
// The transport adds it afterwards, and decodes a compressed reply.
func omitAcceptEncoding(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

func newTransport(authorityFile string) (*http.Transport, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: idleConnectionCount}
	if authorityFile == "" {
		return transport, nil
	}
	certificates, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", authorityVariable, err)
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s: %s holds no PEM certificate", authorityVariable, authorityFile)
	}
	return transport, nil
}

// bufferingClient reads each reply to its end, so that the library also retries an interrupted download. It follows no redirect.
type bufferingClient struct{ transport *http.Transport }

func (c bufferingClient) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(request.Context(), attemptTimeout)
	defer cancel()
	reply, err := c.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := readBody(reply.Body, reply.ContentLength)
	if err != nil {
		return nil, err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	return reply, nil
}

func readBody(body io.Reader, expectedBytes int64) ([]byte, error) {
	const maxPreallocatedBytes = 16 << 20
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(expectedBytes, 0), maxPreallocatedBytes)+bytes.MinRead))
	_, err := buffer.ReadFrom(body)
	return buffer.Bytes(), err
}

func isMissingKey(err error) bool {
	refusal, isRefusal := errors.AsType[smithy.APIError](err)
	return isRefusal && refusal.ErrorCode() == "NoSuchKey"
}

func (s s3Store) wrapError(key string, err error) error {
	if err == nil {
		return nil
	}
	if isMissingKey(err) {
		err = fs.ErrNotExist
	} else if !errors.Is(err, context.Canceled) {
		// A caller that also talks to a cluster would take a wrapped network error for that cluster's.
		err = errors.New(err.Error())
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, key, err)
}

func (s s3Store) Put(ctx context.Context, key string, data []byte) error {
	// A bucket with Object Lock requires a checksum, and every server supports this one.
	checksum := md5.Sum(data)
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + key), Body: bytes.NewReader(data),
		ContentMD5: new(base64.StdEncoding.EncodeToString(checksum[:])),
	})
	return s.wrapError(key, err)
}

func (s s3Store) Get(ctx context.Context, key string) ([]byte, error) {
	object, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
	if err != nil {
		return nil, s.wrapError(key, err)
	}
	defer object.Body.Close()
	return readBody(object.Body, aws.ToInt64(object.ContentLength))
}

func (s s3Store) List(ctx context.Context, prefix string) ([]string, error) {
	keys, err := s.listPages(ctx, prefix, nil)
	return keys, s.wrapError(prefix, err)
}

func (s s3Store) ListRoot(ctx context.Context) ([]string, error) {
	names, err := s.listPages(ctx, "", new("/"))
	return names, s.wrapError("", err)
}

// listPages uses the first version of ListObjects, since some servers answer the second with only one page.
// Without the URL encoding, another program's key with a control character would make the reply invalid XML.
func (s s3Store) listPages(ctx context.Context, prefix string, delimiter *string) (keys []string, _ error) {
	input := &s3.ListObjectsInput{
		Bucket: &s.bucket, Prefix: new(s.prefix + prefix), Delimiter: delimiter, EncodingType: types.EncodingTypeUrl,
	}
	for isRequested := map[string]bool{"": true}; ; {
		page, err := s.client.ListObjects(ctx, input)
		if err != nil {
			return nil, err
		}
		names, marker, err := decodePage(page)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			keys = append(keys, strings.TrimPrefix(name, s.prefix))
		}
		if !aws.ToBool(page.IsTruncated) {
			return keys, nil
		}
		if isRequested[marker] {
			return nil, fmt.Errorf("the listing is truncated, and the server does not continue it after the key %q", marker)
		}
		isRequested[marker], input.Marker = true, &marker
	}
}

// decodePage returns the keys and common prefixes of page, and the marker of the next page.
func decodePage(page *s3.ListObjectsOutput) (names []string, marker string, err error) {
	// The library decodes an empty body, or any other XML document, as a page without keys.
	if page.Name == nil && page.IsTruncated == nil {
		return nil, "", errors.New("the reply to a listing has status 200, but no ListBucketResult")
	}
	names = []string{aws.ToString(page.NextMarker)}
	for _, object := range page.Contents {
		names = append(names, aws.ToString(object.Key))
	}
	for _, common := range page.CommonPrefixes {
		names = append(names, aws.ToString(common.Prefix))
	}
	if page.EncodingType == types.EncodingTypeUrl {
		for index, name := range names {
			if names[index], err = url.QueryUnescape(name); err != nil {
				return nil, "", err
			}
		}
	}
	// S3 sends NextMarker only for a request with a delimiter.
	return names[1:], cmp.Or(names[0], slices.Max(names)), nil
}

func (s s3Store) Delete(ctx context.Context, key string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
	// Unlike S3, some servers refuse to delete a missing object.
	if isMissingKey(err) {
		return nil
	}
	return s.wrapError(key, err)
}
