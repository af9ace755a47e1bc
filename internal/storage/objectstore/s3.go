package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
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
	})
	if prefix = strings.Trim(path.Clean("/"+prefix), "/"); prefix != "" {
		prefix += "/"
	}
	return s3Store{client, bucket, prefix}, nil
}

func newTransport(authorityFile string) (*http.Transport, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: idleConnectionCount, DisableCompression: true}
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

func (s s3Store) wrapError(key string, err error) error {
	if err == nil {
		return nil
	}
	if _, isMissing := errors.AsType[*types.NoSuchKey](err); isMissing {
		err = fs.ErrNotExist
	} else if !errors.Is(err, context.Canceled) {
		// A caller that also talks to a cluster would take a wrapped network error for that cluster's.
		err = errors.New(err.Error())
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, key, err)
}

func (s s3Store) Put(ctx context.Context, key string, data []byte) error {
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key), Body: bytes.NewReader(data)})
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

func (s s3Store) List(ctx context.Context, prefix string) (keys []string, _ error) {
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + prefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, s.wrapError(prefix, err)
		}
		for _, object := range page.Contents {
			keys = append(keys, strings.TrimPrefix(aws.ToString(object.Key), s.prefix))
		}
	}
	return keys, nil
}

func (s s3Store) Delete(ctx context.Context, key string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
	return s.wrapError(key, err)
}
